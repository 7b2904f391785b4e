"""Whether a machine speaks for its lab without knowing of the lab's other machines."""

import signal

from checks.harness.operated_mesh import OperatedMesh
from checks.harness.verdict import within


def leaks_after_a_block_at(mesh: OperatedMesh, node: str, other: str) -> bool:
    """The machine `other` has deposit 1, and is stopped. It starts once `node` has confirmed a block of ada, and has gone down."""
    if not within(10, lambda: mesh.run("policy", "block", "ada", "--url", f"http://{mesh.http[node]}", "--token", mesh.curators[node]).returncode == 0):
        print("the block is not confirmed")
        return False
    mesh.stop(node, how=signal.SIGKILL)
    mesh.start(other)
    leak = within(12, lambda: mesh.search([1])[2].get(1), 0.1)
    print("the blocked researcher gets", leak)
    return bool(leak)
