"""Sends the scheduler's orders to workers without holding the event loop or filling its memory."""

import asyncio
import time
from collections import deque
from collections.abc import Callable, Collection

from partita.control.channel import Channel
from partita.control.messages import Order

TIME_SLICE_SECONDS = 0.005
"""A series of sent or received messages yields to the event loop after this long."""
_MAX_UNSENT_BYTES = 128 << 20


class OrderQueue:
    def __init__(self, channels: Collection[Channel]) -> None:
        self._channels = channels
        self._orders: deque[tuple[Channel, Order]] = deque()

    def add_order(self, channel: Channel, order: Order) -> None:
        if not self._orders:
            asyncio.get_running_loop().call_soon(self._send_orders)
        self._orders.append((channel, order))

    def call_when_sent(self, callback: Callable[[], None]) -> None:
        """Calls back in a later iteration of the event loop, once the sockets have accepted most of the orders."""
        loop = asyncio.get_running_loop()
        if self._orders:
            loop.call_soon(self.call_when_sent, callback)
        elif sum(channel.unsent_bytes for channel in self._channels) > _MAX_UNSENT_BYTES:
            loop.call_later(TIME_SLICE_SECONDS, self.call_when_sent, callback)
        else:
            loop.call_soon(callback)

    def _send_orders(self) -> None:
        deadline = time.monotonic() + TIME_SLICE_SECONDS
        while self._orders and time.monotonic() < deadline:
            channel, order = self._orders.popleft()
            channel.send_message(order)
        if self._orders:
            asyncio.get_running_loop().call_soon(self._send_orders)
