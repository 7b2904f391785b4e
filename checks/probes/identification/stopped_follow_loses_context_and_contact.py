"""outbreak.md: "You can stop `follow` at any time." CHANGELOG: "Hits show their deposit's context".

`follow` gets SIGTERM while it waits for the second of two batches, and is started again. The match of the first batch must be printed once, with its
deposit's context and its lab's contact. A proxy only holds the second batch back. `control`: it is not stopped.
"""

import json
import threading

from checks.harness.verdict import need
from checks.probes.kits.follow_kit import followed
from checks.probes.kits.science_kit import CONTROL, conclude

is_held = threading.Event()


def lets_pass(number, client):
    if number != 2 or CONTROL:
        return True
    is_held.set()
    while client.recv(65536):
        pass
    return False


with followed(150, lets_pass) as (_, out, follow):
    first = follow()
    if not CONTROL:
        need("the second batch is sent", is_held.wait(20))
        first.terminate()
    printed = first.communicate()[0] + follow().communicate()[0] + follow().communicate()[0]
    undisturbed = follow("--state", out / "other.json").communicate()[0]
got, wanted = ([(it["peptide"], it["context"], it["contact"]) for it in map(json.loads, text.splitlines())] for text in (printed, undisturbed))
print("printed:", got, "\nundisturbed:", wanted)
need("an undisturbed run has the context", len(wanted) == 1 and wanted[0][1])
conclude(got != wanted and "the match lacks its context or contact")
