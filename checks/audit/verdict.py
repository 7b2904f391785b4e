"""Runs every check on a record, and puts the state of the machine beside each violation."""

import statistics

from . import check_policy, safety
from .service import Service


def judge(events):
    history = safety.History(events)
    service = Service(history)
    found = [each for check in safety.CHECKS + check_policy.CHECKS for each in check(history)]
    found += [each for check in service.checks() for each in check()]
    origin, violations = events["mesh"][0]["at"], []
    for promise, at, what in found:
        violations.append({"promise": promise, "what": what})
        if at:
            near = [each for each in history["machine"] if at - 1 < each["at"] < at + 2]
            violations[-1].update(
                second=round(at - origin, 2),
                stall_ms=max((each["stall_ms"] for each in near), default=None),
                faults=[f"{fault['kind']} {' '.join(fault['down'] + fault['no_disk'])}"[:60]
                        for fault in service.faults(at, at)])
    loads = [each["load"] for each in history["machine"]] or [0]
    results = [result for search in history.answers for result in search["body"]["results"]]
    return {"faults": len(history["fault"]), "batches": len(history["search"]), "answers": len(history.answers),
            "spectra": len(results), "hits": sum(len(result["hits"]) for result in results),
            "deposits": len(history.names), "retired": len(history.retired), "probes": len(history["probe"]),
            "sights": len(history["sight"]),
            "load_median_max": [round(statistics.median(loads)), round(max(loads))],
            **service.figures, "violations": violations}
