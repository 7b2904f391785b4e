"""Beyond 10,000 retired deposits, an answer omits the longer lists. The clients fetch them, and the rules get each answer with its lists put back."""
import json
import re
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from functools import lru_cache

from .spans import RECOVERY
from .wire import call

MOST_LISTED = 10_000
PATIENCE = 60  # For a gateway that is down or busy.
MOST_UNJUDGED = 0.01  # Of the answers.


class Fetcher:
    """Each list gets a file in the record, which the first client to meet its version claims. It stays empty if no gateway gave the list."""

    def __init__(self, layout, folder):
        self.layout, self.folder, self.met, self.pool = layout, folder, set(), ThreadPoolExecutor(4)

    def notice(self, body, gateway):
        """Parsing a whole answer would slow the load."""
        if (start := body.find(b'"retired_omitted":')) >= 0:
            omitted = body[start:body.index(b"}}", start)].decode()
            for each in set(re.findall(r'"([\w-]+)": ?\{"count": ?\d+, ?"version": ?"([\w-]+)"', omitted)) - self.met:
                self.met.add(each)
                self.pool.submit(self.fetch, *each, gateway)

    def fetch(self, lab, version, gateway):
        gateways, until = sorted(self.layout["gateways"], key=lambda name: name != gateway), time.time() + PATIENCE
        with suppress(FileExistsError), open(self.folder / f"retired-{lab}-{version}", "x") as file:
            while gateways and time.time() < until:
                asked = gateways.pop(0)
                reply = call(self.layout["gateways"][asked], "GET", f"/v1/retired?lab={lab}&version={version}", self.layout["tokens"][-1], timeout=2)
                if reply["status"] == 200:
                    return json.dump(reply["body"]["retired"], file)
                if reply["status"] != 404:
                    gateways.append(asked)
                    time.sleep(0.1)


@lru_cache(500)
def fetched(folder, lab, version, covered):
    text = path.read_text() if (path := folder / f"retired-{lab}-{version}").exists() else ""
    return [number for number in json.loads(text) if number <= covered] if text else None


def put_back(folder, about):
    for lab, omission in about.get("retired_omitted", {}).items():
        omission["was_listed"] = lab in about.setdefault("retired", {})
        if (numbers := fetched(folder, lab, omission["version"], about["covered"].get(lab, 0))) is not None:
            about["retired"][lab] = numbers


def unknown(about):
    return [lab for lab in about.get("retired_omitted", ()) if lab not in about["retired"]]


def rules(h, ask):
    about, got = ask["body"]["coverage"], ask["got"]
    if not (omitted := about.get("retired_omitted")):
        return
    counts = {lab: len(numbers) for lab, numbers in about["retired"].items()}
    if sum((counts | {lab: omission["count"] for lab, omission in omitted.items()}).values()) <= MOST_LISTED:
        yield "COV-3", "a short list of retired deposits was omitted", got, str(omitted)
    for lab, omission in omitted.items():
        if omission["was_listed"] or lab not in about["covered"] or counts.get(lab, omission["count"]) != omission["count"]:
            yield "COV-6", "an omitted list is not what the answer says", got, f"{lab}: {omission}, and the list has {counts.get(lab)}"
    # A restore, or a gateway's restart, can take the only copy of a version.
    near = h.faults(ask["began"] - RECOVERY, got + RECOVERY) if unknown(about) else []
    if unknown(about) and not any(h.roles[node] in ("gateway", "directory") for fault in near for node in fault["nodes"]):
        yield "COV-6", "no gateway gave an omitted list", got, str({lab: omitted[lab] for lab in unknown(about)})


def gaps(tally):
    if tally["answers whose omitted list was lost"] > MOST_UNJUDGED * tally["answers"]:
        yield f"the hits of {tally['answers whose omitted list was lost']} answers could not be judged, for want of their lists of retired deposits"
