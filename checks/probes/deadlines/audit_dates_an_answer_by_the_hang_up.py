"""A fault of the checker, which explains finding 21 (seed 19). checks/harness/wire.py says that "a starved client makes no answer look late".
But it sends `Connection: close`, and Linux stamps unread bytes anew when a FIN joins them. So if the client is starved, and the gateway
loses its core anywhere between its write and its close, an answer that came in time is reported as late, first byte and all."""
import socket, sys, threading, time

from checks.harness import wire

listener = socket.create_server(("127.0.0.1", 0))
listener.setsockopt(socket.SOL_SOCKET, wire.SO_TIMESTAMPNS, 1)  # As a gateway does. The kernel starts dating packets in the background.
time.sleep(0.5)


def reported_ms(closes_after, answers_after=0):
    def serve():
        """As a gateway does, it hangs up first only if it is asked to."""
        with listener.accept()[0] as link:
            request = link.recv(4096)
            time.sleep(answers_after)
            link.sendall(b"HTTP/1.1 200 OK\r\ncontent-length: 2\r\n\r\n{}")
            time.sleep(closes_after) if b"connection: close" in request.lower() else link.recv(1)

    calls = []

    def now():
        """The client loses its core for 150 ms, just after it has noted that its request is sent."""
        calls.append(moment := time.monotonic())
        time.sleep(0.15 * (len(calls) == 2))
        return moment

    threading.Thread(target=serve, daemon=True).start()
    outcome = wire.exchange("http://127.0.0.1:%d" % listener.getsockname()[1], wire.message("GET", "/"), 5, now)
    return [round(1000 * (outcome[each] - outcome["sent"]), 1) for each in ("first", "got")]


print("control: an answer and a close at once are dated (first byte, last byte)", reported_ms(0), "ms")
print("an answer at once and a close 40 ms later are dated", dated := reported_ms(0.04), "ms")
print("an answer that is really 80 ms late is dated", late := reported_ms(0, 0.08), "ms")
sys.exit(dated[1] > 30 or late[1] < 50)
