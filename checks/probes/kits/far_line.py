"""A line with a round trip that the kernel sees, in a network namespace of the probe's own. Needs `unshare`, `ip` and /dev/net/tun."""
import fcntl
import os
import queue
import struct
import subprocess
import sys
import threading
import time

from checks.harness.verdict import unstaged

FAR = "10.9.0.2"


def lay_line(round_trip: float) -> None:
    """Starts the probe again in its namespace. What is sent to FAR comes back from there half a round trip later.
    No packet is lost, and the rate is not limited."""
    if "inside" not in sys.argv:
        if subprocess.run(["unshare", "-rn", "true"]).returncode:
            unstaged("no network namespace can be made")
        os.execvp("unshare", ["unshare", "-rn", sys.executable, *sys.orig_argv[1:], "inside"])
    line, packets = os.open("/dev/net/tun", os.O_RDWR), queue.SimpleQueue[tuple[float, bytes]]()
    fcntl.ioctl(line, 0x400454CA, struct.pack("16sH", b"line", 0x1001))
    for command in ["link set lo up", "addr add 10.9.0.1/24 dev line", "link set line txqueuelen 5000 up"]:
        subprocess.run(["ip", *command.split()], check=True)

    def take() -> None:
        while True:
            packet = os.read(line, 2000)
            packets.put((time.monotonic() + round_trip / 2, packet))

    def give() -> None:
        while True:
            due, packet = packets.get()
            if (wait := due - time.monotonic()) > 0:
                time.sleep(wait)
            if packet[0] >> 4 == 4:
                os.write(line, packet[:12] + packet[16:20] + packet[12:16] + packet[20:])

    for work in (take, give):
        threading.Thread(target=work, daemon=True).start()
