"""The offset of a machine's CLOCK_BOOTTIME from the wall clock of the client's machine."""

import bisect
import contextlib
import socket
import struct
import time

from nodelease.protocol.clock import read_clock_s
from tests.fault_harness.machines.site import CLOCK_PORT

_TIME = struct.Struct("dd")  # The current time, and that of the first fault or 0.
SAMPLE_TIMEOUT_S = 0.1
WINDOW_S = 20.0  # The sample with the shortest round trip in each such period counts.


def serve_time(host, get_first_fault_time):
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind((host, CLOCK_PORT))
        while True:
            _, address = server.recvfrom(1)
            server.sendto(_TIME.pack(time.time(), get_first_fault_time()), address)


def measure_offset(host):
    """Return (round_trip_s, clock_s, offset_s, first_fault_time), or None without an answer."""
    with socket.socket(type=socket.SOCK_DGRAM) as client, contextlib.suppress(OSError):
        client.settimeout(SAMPLE_TIMEOUT_S)
        sent_at_s = read_clock_s()
        client.sendto(b"?", (host, CLOCK_PORT))
        reference_time, first_fault_time = _TIME.unpack(client.recv(_TIME.size))
        round_trip_s = read_clock_s() - sent_at_s
        return round_trip_s, sent_at_s, reference_time - sent_at_s - round_trip_s / 2, first_fault_time
    return None


def create_converter(samples):
    """Return a function from CLOCK_BOOTTIME to the reference time. It interpolates, so it keeps the order."""
    best_samples = {}
    for sample in sorted(samples, reverse=True):
        best_samples[sample[1] // WINDOW_S] = sample[1:3]
    points = sorted(best_samples.values())

    def convert_time(clock_s):
        index = min(max(bisect.bisect(points, clock_s, key=lambda point: point[0]), 1), len(points) - 1)
        (first_s, first_offset_s), (last_s, last_offset_s) = points[index - 1 : index + 1]
        fraction = min(max((clock_s - first_s) / (last_s - first_s), 0), 1)
        return clock_s + first_offset_s + fraction * (last_offset_s - first_offset_s)

    return convert_time
