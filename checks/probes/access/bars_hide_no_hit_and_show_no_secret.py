"""promises.md: an answer is exact over its covered labs. privacy.md: a lab that blocks somebody gives no bar, and a narrowed search has none.

A lab of our own notes the bars that it is sent, while the deposits behind them are removed and labs pause."""
import random
import time

from checks.harness.nodes import paused
from checks.harness.scene import staged
from checks.harness.verdict import need, until
from checks.probes.kits.replicates import NEVER_HURRIED, Replicates, spy_in_place_of, take_bars

LABS, SECRET = 24, "SECRETK[Unweighed]"

with staged("--labs", LABS + 1, "--wan", "global", *NEVER_HURRIED) as mesh:
    labs, nodes, closed = Replicates(mesh), mesh.nodes("lab"), range(0, LABS, 3)
    for lab in closed:
        need("the block", mesh.run("policy", "block", "rival", "--lab", f"lab-{lab:04}").returncode == 0)
    for lab in range(LABS + 1):
        labs.deposit(lab, SECRET if lab in closed else None)
    spy = spy_in_place_of(mesh, nodes[LABS])
    labs.hits = [[hit for hit in hits if hit[1] != nodes[LABS]["lab"]] for hits in labs.hits]
    with labs.under():
        until("bars are sent", lambda: sum(len(link.bars) for link in spy) > 200)

    def pause_a_lab():
        with paused(random.choice(nodes[:LABS])):
            time.sleep(0.8)

    with labs.under(pause_a_lab, lambda: labs.renew(random.randrange(1, LABS, 3)), lambda: labs.void_bars(random.randrange(2, LABS, 3))):
        time.sleep(30)
    assert not (wrong := labs.wrong_answers()), f"{len(wrong)} wrong, such as {wrong[0]}"
    time.sleep(3)
    bars = take_bars(spy)
    print(bars.total(), "bars")
    assert SECRET not in bars, "a bar shows the hit of a lab that blocks somebody"

    for narrowed in ({"exclude_labs": ["lab-0001"]}, {"after": {"lab-0001": 1}}, {"where": {"organism": ["human"]}}, {"k": 11}):
        for gateway in mesh.layout["gateways"] * 2:
            labs.search(gateway, **narrowed)
        need(f"an answer with {narrowed}", labs.answers)
        labs.answers.clear()
        assert not take_bars(spy), f"a search with {narrowed} has bars"
