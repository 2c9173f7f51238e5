"""Two `cluster start` commands at once."""

from concurrent.futures import ThreadPoolExecutor, wait

from partita.client.background_cluster import BackgroundCluster
from partita.client.local_cluster import ClusterSize
from partita.storage.mount import initialize_storage


def test_each_node_is_started_once(tmp_path, monkeypatch):
    def start_node(cluster, name, command):
        if not futures:  # The second start runs as far as it can before the first has a record.
            futures.append(None)
            futures[0] = pool.submit(cluster.start, size, [])
            wait(futures, timeout=0.5)
        started_names.append(name)

    futures, started_names, size = [], [], ClusterSize(1, 1, 1 << 30)
    monkeypatch.setattr(BackgroundCluster, "_start_node", start_node)
    monkeypatch.setattr(BackgroundCluster, "find_processes", lambda _: dict.fromkeys(started_names))
    monkeypatch.setattr(BackgroundCluster, "_wait_until_ready", lambda *_: None)
    with ThreadPoolExecutor() as pool:
        BackgroundCluster(initialize_storage(tmp_path)).start(size, [])
    futures[0].result()
    assert started_names == ["driver", "worker0"]
