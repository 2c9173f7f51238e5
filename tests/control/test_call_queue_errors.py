"""The driver sends all orders through one CallQueue."""

import asyncio

from partita.driver.call_queue import CallQueue


def test_exception_of_a_call_is_reported_and_later_calls_run():
    async def run_calls():
        queue, errors, results = CallQueue(), [], []
        asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(type(context["exception"])))
        queue.add_call("\udcff".encode)
        await asyncio.wait_for(queue.run_call(lambda: results.append("later")), 5)
        return errors, results

    assert asyncio.run(run_calls()) == ([UnicodeEncodeError], ["later"])
