"""The scene in which a replica of 0.3.0 skips a withdrawal."""
import time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.machine import BINARY
from checks.harness.nodes import leader_of, paused, until_healthy
from checks.harness.scene import end_node, start
from checks.harness.spectra import library
from checks.harness.verdict import unstaged, until


def seal_a_volume(mesh):
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda nth: until("a deposit", lambda: mesh.deposit(0, library([nth]).encode()) == 201), range(1030)))


def correct_and_withdraw(mesh, number):
    """Returns once the running replicas have erased the correction from their logs."""
    until("the correction", lambda: mesh.at_lab(0, f"/v1/deposits/{number}/context", b'{"tissue": "serum"}', "PUT")[0] == 200)
    until("the withdrawal", lambda: mesh.at_lab(0, f"/v1/deposits/{number}", method="DELETE")[0] == 200)
    time.sleep(3)


def restart_as(mesh, node, binary=BINARY):
    end_node(node)
    node["argv"][0] = binary
    start(mesh, node)


def pass_the_lead(mesh, heir):
    """Returns the replica that led before, which is stopped.

    A leader that stops hands over to the replica that it has heard last.
    An election would not do: a replica draws its timeout once, and may lose every time."""
    replicas = mesh.nodes("directory")
    for _ in range(15):
        former = leader_of(replicas)
        others = [node for node in replicas if node is not former]
        with paused(*(node for node in others if node is not heir and former is not heir)):
            time.sleep(0.4)
            end_node(former)
        if leader_of(others) is heir:
            return former
        start(mesh, former)
        until_healthy(former)
    unstaged(f"{heir['name']} leads")
