"""Delay the packets of a TUN device and send them back, for kernels without netem.

The relay swaps each packet's IPv4 addresses, which leaves its checksums valid. So the device's peer address reaches
this host's own servers, and requests and replies are each delayed once.
"""

import argparse
import fcntl
import os
import select
import struct
import time
from collections import deque

TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_HEADER = 0x1001
MAX_PACKET_BYTES = 65535


def relay_packets(device_name: str, delay_seconds: float) -> None:
    descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", device_name.encode(), IFF_TUN_WITHOUT_HEADER))
    queue: deque[tuple[float, bytes]] = deque()
    while True:
        timeout_seconds = max(queue[0][0] - time.monotonic(), 0) if queue else None
        if select.select([descriptor], [], [], timeout_seconds)[0]:
            packet = os.read(descriptor, MAX_PACKET_BYTES)
            if packet[0] >> 4 == 4:
                reflected_packet = packet[:12] + packet[16:20] + packet[12:16] + packet[20:]
                queue.append((time.monotonic() + delay_seconds, reflected_packet))
        while queue and queue[0][0] <= time.monotonic():
            os.write(descriptor, queue.popleft()[1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("device_name")
    parser.add_argument("round_trip_ms", type=float)
    args = parser.parse_args()
    os.nice(-20)  # Busy cores would add to the delay.
    relay_packets(args.device_name, args.round_trip_ms / 2000)


if __name__ == "__main__":
    main()
