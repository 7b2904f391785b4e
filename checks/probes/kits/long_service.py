"""Gives a mesh the history of weeks in seconds: it sends the directory, on each lab's own certificate, the records that the lab would have sent."""
import os

from checks.harness.member import DIRECTORY, Link, credentials, deposit_page, new_deposit, restore
from checks.harness.nodes import all_well, config_path, health, leader_of, replace_in_config, setting
from checks.harness.ports import free_address
from checks.harness.processes import memory_bytes
from checks.harness.relays import NarrowInlet
from checks.harness.scene import crash
from checks.harness.verdict import unstaged

SEALED_NAME = 60  # of a name of up to 32 bytes


def page(node, path):
    """Empty unless the status is 200."""
    status, text = health(node, path, timeout=5)
    return (text or " ") if status == 200 else ""


def megabytes(node, field="VmRSS"):
    return memory_bytes(node["pid"], field) / 1e6


class AsLab(Link):
    """A lab's connection to the directory."""

    def __init__(self, node, replica):
        super().__init__(setting(replica, "listen"), credentials(config_path(node).parent), DIRECTORY, timeout=60)
        self.count, self.first_digest = 0, None

    def restore(self, first=1, records=0, name=SEALED_NAME, **more):
        deposits = [new_deposit(os.urandom(32), os.urandom(name), spectra=1000) for _ in range(records)]
        if deposits:
            self.count, self.first_digest = first + records - 1, self.first_digest or deposits[0][:32]
        self.ask(restore(first, deposits, **more))

    def expect_success(self):
        has_succeeded, reply = self.reply()
        if not has_succeeded:
            unstaged(f"the directory refuses a lab's records: {reply[:200]}")

    def first_page(self):
        return self.call(deposit_page())[1]


def together(labs, **request):
    for lab in labs:
        lab.restore(**request)
    for lab in labs:
        lab.expect_success()


def record(labs, first, last, **options):
    """Each lab records and publishes the deposits with these numbers."""
    for start in range(first, last + 1, 128):
        count = min(128, last + 1 - start)
        together(labs, first=start, records=count, published=start + count - 1, **options)


def one_more(labs, name=0):
    """Each lab records one deposit, which takes an entry of the log. A call that changes nothing need not."""
    record(labs, labs[0].count + 1, labs[0].count + 1, name=name)


def remove(labs, first, last, how="withdrawn"):
    for start in range(first, last + 1, 2048):
        together(labs, **{how: range(start, min(start + 2048, last + 1))})


def age(mesh, nodes, first, last, how="withdrawn", restart=True, **options):
    """Afterwards these labs run as if they had made the deposits with these numbers, and taken each back again."""
    for node in nodes:
        crash(mesh, node)
    leader = leader_of(mesh.nodes("directory"), timeout=5)
    labs = [AsLab(node, leader) for node in nodes]
    record(labs, first, last, **options)
    remove(labs, first, last, how)
    if not restart:
        return
    for node in nodes:
        mesh.restart(node)
    all_well(nodes, 90, timeout=5)


def behind_slow_link(replica, bytes_per_s):
    """For a replica that is stopped: from its next start, it receives no faster than this."""
    address, inner = setting(replica, "listen"), free_address()
    replace_in_config(replica, f'\nlisten = "{address}"', f'\nlisten = "{inner}"')
    return NarrowInlet(inner, address, bytes_per_s)
