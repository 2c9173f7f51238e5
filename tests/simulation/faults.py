"""Injects the faults of one schedule. Each schedule enables a random subset of the kinds of fault."""

import errno
from collections.abc import Callable

from partita.storage.layout import ADAPTIVE_SUFFIX, CHECKPOINT_SUFFIX, TASK_SUFFIX
from tests.simulation.cluster import Cluster
from tests.simulation.executor import EXCHANGE_SUFFIX, OUTPUT_SUFFIX
from tests.simulation.faulty_storage import STORAGE_DIRECTORY
from tests.simulation.file_system import Directory, File
from tests.simulation.kernel import Process
from tests.simulation.nodes import Driver, Worker
from tests.simulation.world import OUTPUT_DIRECTORY, FaultRates

_RECORD_SUFFIXES = (TASK_SUFFIX, ADAPTIVE_SUFFIX, CHECKPOINT_SUFFIX)
_MAX_FAULT_COUNT = 100
"""Faults cause commit steps, which draw further faults."""
PROFILES = ("mixed",) * 5 + ("publication",) * 3 + ("loss", "kills")
"""A narrow profile reaches the interleavings that need several faults of one kind."""


class FaultInjector:
    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._world = cluster.world
        self._kernel = cluster.world.kernel
        self._random = cluster.world.random
        self._faults: list[Callable[[], None]] = []
        self._job_step_probability = 0.2
        self._task_step_probability = 0.01

    def start_faults(self, profile: str, duration_seconds: float) -> None:
        random, world, service = self._random, self._world, self._world.service
        loss_faults = [self.lose_files, self.lose_blocks, self.forget_record, self.corrupt_record]
        driver_faults = [self.kill_driver, self.pause_driver, self.start_second_driver]
        user_faults = [self.cancel_job, self.resume_job, self.remove_output, self.collect_garbage]
        user_faults += [self.reuse_job_id, self.make_output_unreadable]
        if profile == "kills":
            self._faults = [self.kill_worker, self.kill_driver]
            self._cluster.checker.allows_recomputation = False
        elif profile == "loss":
            self._faults = [*loss_faults, self.lose_files, *random.sample(driver_faults, 2)]
            self._task_step_probability = 0.15
            world.fault_rates = FaultRates(memory_failure=random.choice([0, 0.1]), slow_attempt=random.choice([0, 0.1]))
        elif profile == "publication":
            self._faults = [*driver_faults, *user_faults, self.unmount, self.lose_power, self.fill_storage]
            self._faults = [*random.sample(self._faults, 3), random.choice([self.remove_output, self.unmount])]
            if self.remove_output in self._faults and self.reuse_job_id not in self._faults:
                self._faults.append(self.exchange_output)
            self._job_step_probability = 0.6
            service.rename_weight = 40
            service.error_probability, service.delay_probability = random.choice([(0.01, 0), (0.005, 0.005)])
            world.fault_rates = FaultRates(sql_error=random.choice([0, 0.05]))
        else:
            self._faults = [
                *(
                    *loss_faults,
                    *driver_faults,
                    *user_faults,
                    self.resubmit_job,
                    self.jump_clock,
                    self.start_stale_worker,
                ),
                *(self.kill_worker, self.pause_worker, self.partition_worker, self.reset_connection, self.drain_worker),
                *(self.stop_file_service, self.fill_storage, self.hang_mount, self.unmount, self.lose_power),
            ]
            self._faults = random.sample(self._faults, random.randint(1, 8))
            service.error_probability = random.choice([0, 0.003, 0.02])
            service.delay_probability = random.choice([0, 0.003, 0.02])
            world.fault_rates = FaultRates(*(random.choice([0, 0, 0.05, 0.2]) for _ in range(4)))
        for _ in range(random.randint(1, 12)):
            self._kernel.call_later(random.uniform(0, duration_seconds) * random.random(), None, self._inject_fault)
        world.change_observers.append(self._inject_after_durable_step)
        self._kernel.call_later(duration_seconds, None, self._end_faults)

    def kill_worker(self) -> None:
        self._choose_worker().kill()

    def pause_worker(self) -> None:
        self._choose_worker().process.paused_until = self._choose_end()

    def partition_worker(self) -> None:
        self._choose_worker().partitioned_until = self._choose_end()

    def reset_connection(self) -> None:
        if (connection := self._choose_worker().connection) is not None:
            connection.close()

    def drain_worker(self) -> None:
        self._choose_worker().drain()

    def kill_driver(self) -> None:
        self._choose_driver().process.is_alive = False

    def pause_driver(self) -> None:
        self._choose_driver().process.paused_until = self._choose_end()
        self._kernel.call_later(self._random.uniform(0, 5), None, self._cluster.start_driver)

    def start_second_driver(self) -> None:
        """The first keeps running with the workers that it has, and new workers join the second."""
        self._choose_driver().ignores_successor_until = self._choose_end()
        self._cluster.start_driver()
        self._cluster.workers.append(Worker(self._world, self._cluster.checker, self._cluster.find_driver))

    def jump_clock(self) -> None:
        self._choose_driver().clock_offset += self._random.choice([5.0, 60.0, 86_400.0])

    def stop_file_service(self) -> None:
        self._world.service.unavailable_until = self._choose_end()

    def fill_storage(self) -> None:
        self._world.service.full_until = self._choose_end()

    def hang_mount(self) -> None:
        self._choose_node().storage.mount.unavailable_until = self._choose_end()

    def unmount(self) -> None:
        mount = self._choose_node().storage.mount
        mount.unmounted_until = self._kernel.now + self._random.choice([0.02, 0.02, 2.0])
        mount.generation += self._random.randint(0, 1)
        if mount.cache:
            mount.cache.clear()

    def start_stale_worker(self) -> None:
        worker = Worker(self._world, self._cluster.checker, self._cluster.find_driver)
        worker.mount_stale_copy()
        self._cluster.workers.append(worker)
        self._kernel.call_later(self._choose_end() - self._kernel.now, None, worker.kill)

    def lose_power(self) -> None:
        for process in (*self._world.processes, self._world.service.in_flight):
            process.is_alive = False
        self._world.service.in_flight = Process("io")
        self._world.file_system.lose_power(self._random)
        self._cluster.checker.check_after_power_loss()
        self._cluster.drivers.clear()

    def lose_files(self) -> None:
        """Remove, corrupt or truncate files."""
        for _ in range(self._random.choice([1, 1, 8])):
            if chosen := self._damage_job_file(EXCHANGE_SUFFIX, OUTPUT_SUFFIX):
                directory, name = chosen
                file = directory.entries.pop(name)
                if self._random.random() < 0.5:
                    data = file.data[:-1] + self._random.choice([b"", bytes(byte ^ 1 for byte in file.data[-1:])])
                    directory.entries[name] = File(data, True, 0.0)

    def lose_blocks(self) -> None:
        """The name stays, and every read fails."""
        if chosen := self._damage_job_file(EXCHANGE_SUFFIX, OUTPUT_SUFFIX, *_RECORD_SUFFIXES):
            directory, name = chosen
            directory.entries[name] = File(directory.entries[name].data, True, 0.0, errno.ENXIO)

    def forget_record(self) -> None:
        if chosen := self._damage_job_file(*_RECORD_SUFFIXES):
            directory, name = chosen
            del directory.entries[name]

    def corrupt_record(self) -> None:
        if chosen := self._damage_job_file(*_RECORD_SUFFIXES):
            directory, name = chosen
            directory.entries[name] = File(directory.entries[name].data[:-3], True, 0.0)

    def cancel_job(self) -> None:
        self._cluster.clients.cancel_job(self._choose_job_id())

    def resume_job(self) -> None:
        self._cluster.clients.resume_job(self._choose_job_id())

    def resubmit_job(self) -> None:
        self._cluster.clients.submit_job(self._choose_job_id())

    def remove_output(self) -> None:
        self._cluster.clients.remove_output(self._choose_job_id())

    def exchange_output(self) -> None:
        self._cluster.clients.exchange_output(self._choose_job_id())

    def collect_garbage(self) -> None:
        self._cluster.clients.collect_garbage(self._random.choice([0, 1e6]), self._random.choice([0, -1e5, 1e5]))
        self._cluster.clients.remove_discarded_files()

    def make_output_unreadable(self) -> None:
        output_path = self._world.jobs[self._choose_job_id()].spec.output_path
        if manifest := self._world.file_system.find(f"{output_path}/_manifest.json"):
            manifest.read_errno = errno.EACCES
            self._cluster.checker.record_lost_manifest(output_path)

    def reuse_job_id(self) -> None:
        """An operator removes the records of a finished job, after stopping the processes that clean it up."""
        cluster, world, job_id = self._cluster, self._world, self._choose_job_id()
        outcome = cluster.checker.get_last_decision(job_id)["type"]
        if outcome in ("resume", "commit") or (outcome != "fail" and self._kernel.now <= self._kernel.last_delay_end):
            self._kernel.call_later(1.0, None, lambda: self._faults and self.reuse_job_id())
            return
        for process in world.processes:
            if process.name.startswith("client" if outcome == "fail" else ("client", "driver")):
                process.is_alive = False
        cluster.checker.remove_job(job_id)
        world.removed_jobs.append(job := world.jobs[job_id])
        world.counters["reused job id"] += 1
        cluster.add_job(job.spec.output_path.removeprefix(f"{OUTPUT_DIRECTORY}/"), job_id=job_id)
        cluster.clients.submit_job(job_id)

    def _inject_fault(self) -> None:
        if self._faults and self._world.counters["fault"] < _MAX_FAULT_COUNT:
            self._world.counters["fault"] += 1
            fault = self._random.choice(self._faults)
            self._kernel.trace(f"fault {fault.__name__}")
            self._world.counters[fault.__name__] += 1
            fault()

    def _inject_after_durable_step(self, operation: str, paths: tuple[str, ...]) -> None:
        """The windows between the steps of a job commit are too short for faults at random times to hit them often."""
        target = paths[-1]
        if "/decision-" in target and operation == "link":
            self._cluster.clients.read_history(target.split("/")[-2])
        is_job_step = "/decision-" in target or (
            operation == "rename" and ("/output" in target or "/_output" in target or "/_replaced-" in target)
        )
        probability = self._job_step_probability if is_job_step else self._task_step_probability
        if operation != "unlink" and self._random.random() < probability:
            self._kernel.call_later(
                self._random.random() * self._random.choice([0.002, 0.05]), None, self._inject_fault
            )

    def _end_faults(self) -> None:
        self._faults = []
        self._world.service.error_probability = self._world.service.delay_probability = 0.0
        self._world.fault_rates = FaultRates()

    def _choose_end(self) -> float:
        return self._kernel.now + self._kernel.record_delay(
            self._random.choice([1, 8, 25]) * self._random.uniform(0.5, 1.5)
        )

    def _choose_worker(self) -> Worker:
        return self._random.choice(self._cluster.workers)

    def _choose_driver(self) -> Driver:
        if not self._cluster.drivers:
            self._cluster.start_driver()
        return self._cluster.find_driver() or self._cluster.drivers[-1]

    def _choose_node(self) -> Driver | Worker:
        return self._choose_driver() if self._random.random() < 0.5 else self._choose_worker()

    def _choose_job_id(self) -> str:
        return self._random.choice(list(self._world.jobs))

    def _damage_job_file(self, *suffixes: str) -> tuple[Directory, str] | None:
        """Choose a file, and tell the checker that the caller damages it."""
        self._world.file_system.sync_all()  # Power loss cannot undo a change to an entry that has since been damaged.
        directory_name = f"work-{self._choose_job_id()}"
        directory = self._world.file_system.find(f"{STORAGE_DIRECTORY}/{directory_name}")
        names = [name for name in directory.entries if name.endswith(suffixes)] if directory else []
        if not names:
            return None
        name = self._random.choice(names)
        self._cluster.checker.damaged_paths.add(f"{directory_name}/{name}")
        return directory, name
