"""operating.md promises that a revocation "takes effect within 10 s, and open connections are cut", and promises.md that the loss of
a minority of the directory costs only a few seconds of deposits. With one replica of three frozen, the labs that were waiting on it
stay linked to a revoked leaf, which may search them under any name, for about 20 s. The guide admits this for a replica that freezes
"at that very moment", but any moment of the 10 s before will do. The control freezes no replica."""
import json, os, signal, time

from checks.harness.nodes import metric
from checks.harness.scene import staged
from checks.harness.verdict import judge, unstaged, until


def play(freezes):
    with staged("--labs", 30) as mesh:
        leaf = mesh.named("leaf")[0]
        until("all labs are linked to the leaf", lambda: metric(leaf, "labs_up") == 30)
        time.sleep(2)
        follower = next(node for node in mesh.nodes("directory") if metric(node, "directory_leading") == 0)
        try:
            if freezes:
                os.kill(follower["pid"], signal.SIGSTOP)
            done = mesh.run("admin", "revoke-certificate", leaf["name"])
            if done.returncode:
                unstaged(done.stderr)
            start, linked = time.monotonic(), {}
            while time.monotonic() < start + 30 and (count := metric(leaf, "labs_up")):
                linked[int(time.monotonic() - start)] = int(count)
                time.sleep(0.2)
        finally:
            os.kill(follower["pid"], signal.SIGCONT)
        print("  labs that are linked to the revoked leaf, by the second since the command returned:", json.dumps(linked))
        return linked.get(11) and f"{linked[11]} labs were still linked after 11 s, and the last until {max(linked)} s"


def control():
    return play(freezes=False)


def one_follower_frozen():
    return play(freezes=True)


judge(control, one_follower_frozen)
