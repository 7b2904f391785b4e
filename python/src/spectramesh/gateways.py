"""Sending one batch to whichever gateway will take it."""

from __future__ import annotations

import http.client
import ipaddress
import json
import random
import ssl
import time
from collections.abc import Callable, Sequence
from typing import Any
from urllib.parse import SplitResult, urlencode, urlsplit

from .errors import MeshError, Rejected, Unavailable

#: Seconds after the deadline for which a reply is still awaited; doubled after each time-out.
TRAVEL_TIME = 1.0

#: The method, the path after /v1/, and the body.
_Message = tuple[str, str, "bytes | None"]

#: What the answer of each endpoint must have.
_FIELDS = {
    "search": {"status", "coverage", "results"},
    "identify": {"status", "coverage", "results", "assessments"},
    "peptides": {"status", "coverage", "peptide", "labs"},
    "digest": {"proteins"},
    "q-values": {"results"},
    "retired": {"retired"},
    "renumbered": {"labs"},
}


class Gateways:
    def __init__(self, urls: Sequence[str], token: str, ca: str | None, patience: float) -> None:
        if not urls:
            raise ValueError("give at least one gateway's address")
        self._urls = [_safe(url) for url in urls]
        self._headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        self._tls = ssl.create_default_context(cafile=ca)
        self._patience = patience
        self._preferred = 0
        self._last_success = time.monotonic()

    def post(self, endpoint: str, request: dict[str, Any], timeout_ms: int | None = None) -> Any:
        """An answer that comes after the deadline, by this machine's clock, is dropped.

        `timeout_ms` is for a request that has no deadline.
        """
        return self._call(lambda fields: ("POST", endpoint, _to_json(fields)), request, timeout_ms)

    def get(self, endpoint: str, request: dict[str, Any], timeout_ms: int | None = None) -> Any:
        return self._call(lambda fields: ("GET", f"{endpoint}?{urlencode(fields)}", None), request, timeout_ms)

    def _call(self, encode: Callable[[dict[str, Any]], _Message], request: dict[str, Any], timeout_ms: int | None) -> Any:
        message, late_answers = encode(request), 0
        deadline, travel_time = (timeout_ms or request.get("deadline_ms", 1000)) / 1000, TRAVEL_TIME
        gateway, failures, started = self._preferred, 0, time.monotonic()
        # Those with which it is no use to try again.
        unfit: set[int] = set()
        while True:
            url, status, retry_after = self._urls[gateway], None, 0.0
            try:
                status, retry_after, reply, taken = self._send(url, message, max(0, deadline) + travel_time)
            except ssl.SSLCertVerificationError as error:
                reason = f"cannot trust {url.geturl()}; pass the mesh's authority as ca="
                unfit.add(gateway)
                if len(unfit) == len(self._urls):
                    raise MeshError(reason) from error
            except (OSError, http.client.HTTPException) as error:
                reason = str(error)
                if isinstance(error, TimeoutError):
                    travel_time *= 2
            else:
                if status == 200 and reply and (timeout_ms or taken <= deadline):
                    if answer := _understood(reply, message[1], request):
                        self._preferred, self._last_success = gateway, time.monotonic()
                        return answer
                    reason = f"{url.geturl()} does not answer like a SpectraMesh gateway"
                    unfit.add(gateway)
                    if len(unfit) == len(self._urls):
                        raise MeshError(reason)
                elif status == 200:
                    reason = "it did not finish its answer by the deadline; a slow line needs a higher deadline_ms"
                    # The gateway does not count the way there and back, so it is given less time.
                    late_answers = min(late_answers + 1, 4)
                    if not timeout_ms:
                        message = encode({**request, "deadline_ms": max(1, int(deadline * 125 * (8 - late_answers)))})
                elif status not in (408, 429) and status < 500:
                    raise Rejected(status, _detail(reply))
                else:
                    reason = _detail(reply)

            failures += 1
            rounds, untried = divmod(failures, len(self._urls))
            if status == 429 or not untried:
                # While other batches get through, this one is only queueing behind them.
                if time.monotonic() - max(started, self._last_success) >= self._patience:
                    raise Unavailable(f"gave up; the last error was from {url.geturl()}: {reason}")
                time.sleep(max(retry_after, 0.05 * 2 ** min(rounds, 6)) * random.uniform(1, 1.5))
            # A 429 is about this researcher, not this gateway: going elsewhere would dodge it.
            if status != 429:
                gateway = (gateway + 1) % len(self._urls)

    def _send(self, url: SplitResult, message: _Message, timeout: float) -> tuple[int, float, bytes, float]:
        """The status, the pause that it asks for, the body, and the seconds from sending to its end.

        The body is empty if it was cut short, which is what a gateway does in place of a late answer.
        """
        method, endpoint, body = message
        connection = (
            http.client.HTTPSConnection(url.netloc, timeout=timeout, context=self._tls)
            if url.scheme == "https"
            else http.client.HTTPConnection(url.netloc, timeout=timeout)
        )
        try:
            connection.connect()
            sent = time.monotonic()
            connection.request(method, f"{url.path.rstrip('/')}/v1/{endpoint}", body, self._headers)
            response = connection.getresponse()
            retry_after = response.getheader("Retry-After", "")
            try:
                reply = response.read()
            except (http.client.IncompleteRead, ConnectionError, ssl.SSLEOFError):
                reply = b""
            return response.status, int(retry_after) if retry_after.isdigit() else 0, reply, time.monotonic() - sent
        finally:
            connection.close()


def _to_json(request: dict[str, Any]) -> bytes:
    return json.dumps(request, separators=(",", ":"), allow_nan=False).encode()


def _understood(reply: bytes, path: str, request: dict[str, Any]) -> Any:
    """None if it is no answer to the request, as a proxy's own page is not."""
    try:
        answer = json.loads(reply)
        has_fields = _FIELDS["search" if "sequences" in request else path.partition("?")[0]] <= answer.keys()
        asked = request.get("spectra", request.get("sequences"))
        has_all_results = asked is None or len(answer["results"]) == len(asked)
    except (AttributeError, KeyError, TypeError, ValueError):
        return None
    return answer if has_fields and has_all_results else None


def _detail(reply: bytes) -> str:
    try:
        return str(json.loads(reply)["detail"])
    except (ValueError, KeyError, TypeError):
        return "no reason was given; check the address"


def _safe(address: str) -> SplitResult:
    url = urlsplit(address)
    try:
        is_local = url.hostname == "localhost" or ipaddress.ip_address(url.hostname or "").is_loopback
    except ValueError:
        is_local = False
    if url.scheme != "https" and not (url.scheme == "http" and is_local):
        raise ValueError(f"{address} must start with https://, or with http:// for this machine")
    return url
