"""api.md, Commands: "With --json, the last line of standard output is one JSON object", and its table lists `lookup`.
`lookup --json` prints its answer over many lines, so the last line is `}`."""
import json, sys

from checks.harness.scene import staged
from checks.harness.verdict import need


def last_line_is_an_object(done):
    try:
        return isinstance(json.loads(done.stdout.splitlines()[-1]), dict)
    except (ValueError, IndexError):
        return False


with staged("--labs", 1) as mesh:
    need("control: `lab deposits --json` keeps the rule", last_line_is_an_object(mesh.run("lab", "deposits", "--lab", "lab-0000", "--json")))
    done = mesh.run("lookup", "LVNELTEFAK", "--json")
    need("the look-up is answered", done.returncode == 0)
    print("the last line of lookup --json:", done.stdout.splitlines()[-1])
sys.exit(not last_line_is_an_object(done))
