"""promises.md: a batch that has no time for a read is `complete` unless a lab has joined, or something was removed or reinstated. On the `global` WAN,
with no fault, the administrator adds researchers, and then adds one to groups. Far gateways answer with `stale_members`. The first phase is the control."""
import json, sys, time
from concurrent.futures import ThreadPoolExecutor
from itertools import count

from checks.harness.client import call
from checks.harness.scene import staged
from checks.harness.spectra import queries
from checks.harness.users import fill
from checks.harness.verdict import need

BODY, numbers = json.dumps({"spectra": queries(1), "deadline_ms": 500}).encode(), count()

with staged("--labs", 4, "--wan", "global") as mesh, ThreadPoolExecutor(16) as pool:
    fill(mesh)
    time.sleep(3)

    def ask(gateway, end):
        answers = []
        while time.monotonic() < end:
            status, answer = call(gateway + "/v1/search", mesh.token(0), BODY)
            answers += [answer["coverage"].get("stale_members", False)] if status == 200 else []
            time.sleep(0.1)
        return answers

    def stale_answers(what, command):
        end = time.monotonic() + 10
        asking = [pool.submit(ask, gateway, end) for gateway in mesh.layout["gateways"] * 2]
        while time.monotonic() < end:
            need(what, not command or mesh.run("admin", *command(next(numbers))).returncode == 0)
            time.sleep(0.5)
        answers = [is_stale for each in asking for is_stale in each.result()]
        print(f"{what}: {sum(answers)} of {len(answers)} answers have stale_members")
        return sum(answers)

    need("answers are fresh at rest", not stale_answers("at rest", None))
    stale = stale_answers("researchers are added", lambda number: ["add-researcher", f"new-{number}"])
    stale += stale_answers("one is added to groups", lambda number: ["add-to-group", f"group-{number}", mesh.layout["researchers"][1]["name"]])
sys.exit(stale > 0)
