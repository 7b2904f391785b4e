"""Stands between the nodes of a lab, so that they can be cut off from each other."""
import asyncio
import os
from collections import defaultdict
from contextlib import suppress
from functools import partial


def proxy(links, cut, rejected, parent):
    """`links` are (port, target's port). While `cut[n]` is set, link n carries nothing, and what waits arrives afterwards.
    While `rejected[n]` is set, its connections are closed and new ones are refused, as by a firewall that rejects."""
    ends, servers = defaultdict(set), {}

    async def pump(number, source, sink):
        with suppress(OSError):
            while True:
                chunk = await source.read(1 << 16)
                while cut[number]:
                    await asyncio.sleep(0.02)
                if not chunk:
                    break
                sink.write(chunk)
                await sink.drain()
        sink.close()

    async def serve(number, target, reader, writer):
        try:
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", target)
        except OSError:
            return writer.close()
        ends[number] |= {writer, far_writer}
        if not rejected[number]:
            await asyncio.gather(pump(number, reader, far_writer), pump(number, far_reader, writer))
        for end in (writer, far_writer):
            end.close()
            ends[number].discard(end)

    async def run():
        while os.getppid() == parent:
            for number, (port, target) in enumerate(links):
                if rejected[number] and number in servers:
                    servers.pop(number).close()
                    for end in list(ends[number]):
                        end.transport.abort()
                elif not rejected[number] and number not in servers:
                    servers[number] = await asyncio.start_server(partial(serve, number, target), "127.0.0.1", port)
            await asyncio.sleep(0.05)

    asyncio.run(run())
