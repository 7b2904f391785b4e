"""A curator's line to the lab that is down for a while."""
import sys

from checks.harness.relays import Relay, hang_up


class Line(Relay):
    """With `control`, it lets the command's questions pass, and breaks only at its change."""

    is_down, breaks = True, 0

    def carry(self, way, source, sink):
        try:
            while data := source.recv(1 << 16):
                if self.is_down and not way and ("control" not in sys.argv or data.startswith((b"POST ", b"PUT "))):
                    self.breaks += 1
                    break
                sink.sendall(data)
        except OSError:
            pass
        hang_up(source, sink)
