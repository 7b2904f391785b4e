"""What a deposit's number means to those who have seen it: through a restore, on a receipt, and in a withdrawal."""

import itertools
import threading
import time
from contextlib import contextmanager

from ...harness import wire
from .. import spectra
from .stage import LAB, case

CURATORS, ROUNDS = 9, 6


def deposit_without_pause(stage, names, numbers, saved, ending):
    """One curator, who stops at the first file that gets no receipt."""
    while not ending.is_set():
        number = next(numbers)
        names.append(name := f"{stage.seed}.{LAB}.secret{number}.stream.bulk1")
        if stage.load.deposit(LAB, name, number, timeout=4) not in (200, 201):
            return
        saved.add(name)
        time.sleep(0.002)


def searched(stage, names):
    """The number under which answers show each of these deposits, if they do."""
    shown = {}
    for gateway in stage.gateways:
        outcome = stage.load.search(gateway, "sweep.numbers", names, stage.record.now())
        for name, result in zip(names, outcome["body"]["results"] if outcome["status"] == 200 else ()):
            shown.update({name: hit["deposit"] for hit in result["hits"]
                          if hit["peptide"] == spectra.secret_peptide(name) + spectra.UNWEIGHED})
    return shown


@contextmanager
def deaf_amid_deposits(stage, numbers):
    """The directory's replies stop coming. Gives the numbers that answers then show and no receipt has named."""
    names, saved, ending = [], set(), threading.Event()
    for _ in range(CURATORS):
        stage.load.spawn(deposit_without_pause, stage, names, numbers, saved, ending)
    time.sleep(0.3)
    stage.step("the lab stops hearing the directory")
    with stage.faults.cut((stage.replicas, stage.nodes)):
        time.sleep(3)
        ending.set()
        yield searched(stage, [name for name in names if name not in saved])


def restore_amid_deposits(stage, numbers, late):
    """The `late` nodes return only after a new file was sent, which the others must not number alone."""
    backup = stage.back_up()
    with deaf_amid_deposits(stage, numbers) as shown:
        stage.kill(*stage.nodes, *stage.replicas)
    stage.restore(backup)
    stage.start(*(node for node in stage.nodes if node not in late))
    early = next(place for place, node in enumerate(stage.nodes) if node not in late)
    if late:
        name = f"{stage.seed}.{LAB}.secret{next(numbers)}.stream.bulk1"
        stage.expect("D2", "a deposit at two nodes that have just started", stage.load.deposit(LAB, name, early, timeout=4) in (200, 201), False)
    stage.start(*late)
    stage.deposit(node=early)
    stage.watch(3)
    return shown


def keep_searched_numbers(stage, late_nodes):
    shown, numbers = {}, itertools.count(100)
    for turn in range(ROUNDS):
        shown.update(restore_amid_deposits(stage, numbers, (2 * stage.nodes)[turn:turn + late_nodes]))
    stage.record.note("searched_without_receipt", numbers=shown)
    stage.expect("X1", "some deposit was searched and had no receipt", bool(shown), True)
    for name, number in shown.items():
        stage.expect("D2", f"the number of {name}", stage.number(name), number)


@case(idle=[LAB])
def searched_numbers_in_a_lab_of_one(stage):
    keep_searched_numbers(stage, late_nodes=0)


@case(nodes=2, idle=[LAB])
def searched_numbers_in_a_lab_of_two(stage):
    keep_searched_numbers(stage, late_nodes=0)


@case(nodes=3, idle=[LAB])
def searched_numbers_in_a_lab_of_three(stage):
    """Each node in turn is away while the other two start and are sent a new file."""
    keep_searched_numbers(stage, late_nodes=1)


def miss_a_publication(stage):
    """Gateways count a deposit that the lab does not know to be published, and then the directory is gone."""
    numbers = itertools.count(100)
    for _ in range(ROUNDS):
        with deaf_amid_deposits(stage, numbers) as shown:
            if shown:
                stage.kill(*stage.replicas)
                with stage.faults.reset(stage.nodes):  # Or the replies that wait behind the cut would arrive.
                    time.sleep(0.3)
                break
        stage.watch(5)
    stage.expect("X1", "some deposit was searched and had no receipt", bool(shown), True)
    if shown:
        stage.watch(5)
        for _ in range(15):
            stage.expect("L5", "what answers show in the outage", searched(stage, list(shown)), shown)
            stage.watch(1)
        stage.start(*stage.replicas)
    stage.deposit()


@case(idle=[LAB])
def publication_missed_by_a_lab_of_one(stage):
    miss_a_publication(stage)


@case(nodes=3, idle=[LAB])
def publication_missed_by_a_lab_of_three(stage):
    miss_a_publication(stage)


@case(idle=[LAB])
def withdrawal_that_names_a_forgotten_digest(stage):
    """The lab and the directory both go back, and a curator withdraws by an old receipt whose number was given again."""
    def receipt(name):
        return stage.curator(LAB, "POST", f"/v1/deposits?name={name}", spectra.deposit_bytes(name))["body"]

    def withdraw(receipt):
        request = wire.message("DELETE", f"/v1/deposits/{receipt['deposit']}", stage.mesh.labs[LAB]["token"],
                               headers={"If-Match": f'"{receipt["digest"]}"'})
        return wire.exchange(stage.mesh.deposit_urls(LAB)[0], request, 15, stage.record.now)["status"]

    disk, backup = stage.back_up(LAB), stage.back_up()
    old = receipt(stage.deposit())
    stage.allow_renumbering()
    stage.put_back(disk, LAB)
    stage.restore(backup)
    stage.start(LAB)
    new = receipt(name := stage.deposit())
    stage.expect("X1", "the new deposit's number", new["deposit"], old["deposit"])
    stage.expect("R7", "the receipt's digest", new["digest"], stage.load.listing(LAB)[-1]["digest"])
    stage.expect("R7", "withdrawing by the old receipt", withdraw(old), 412)
    stage.watch()
    stage.expect("R7", "withdrawing by the number alone", stage.curator(LAB, "DELETE", f"/v1/deposits/{old['deposit']}")["status"], 428)
    retiring = stage.mesh.command("admin", "retire", LAB, str(old["deposit"]), "--yes")
    stage.expect("R7", "retiring by the number alone asks for the digest", "--digest" in retiring.stderr, True)
    stage.served(name)
    stage.expect("R7", "withdrawing by the new receipt", withdraw(new), 200)
    stage.removed("R1", secret=name)
    stage.watch()
    stage.served()


@case(idle=[LAB])
def retired_file_sent_again_to_a_lab_that_has_not_heard(stage):
    with stage.blind(LAB):
        stage.record.note("retirement", lab=LAB, deposit=1)
        stage.admin("retire", LAB, "1", "--yes")
        stage.removed("R1", secret=stage.secret)
        stage.expect("W3", "sending it without the directory", stage.load.deposit(LAB, stage.secret, timeout=20), 503)
    stage.expect("W3", "sending it as the directory returns", stage.load.deposit(LAB, stage.secret, timeout=20), 409, 503)
    stage.watch()
    stage.expect("W3", "sending it later", stage.load.deposit(LAB, stage.secret), 409)
