"""withdrawal.md says that a lab "stays covered" while its withdrawals take effect, and promises.md that the loss of one replica of the directory
only delays deposits. Here each replica in turn is stopped for 5 s amid withdrawals. A node that waits for that replica does not hear
what the gateways hear from the others, and is `behind` for their batches."""
import itertools, os, signal, threading, time
from concurrent.futures import ThreadPoolExecutor

from checks.harness.nodes import all_well
from checks.harness.scene import staged
from checks.harness.spectra import entry
from checks.harness.verdict import judge, until

LABS, DEPOSITS = 8, 50


def play(nodes):
    with staged("--labs", LABS, "--lab-replicas", nodes, "--wan", "global") as mesh:
        def at_every_lab(work):
            threads = [threading.Thread(target=work, args=(lab,)) for lab in range(LABS)]
            [thread.start() for thread in threads]
            return threads

        def fill(lab):
            def send(number):
                until("a deposit is saved", lambda: mesh.deposit(lab, b"# %d\n" % number + entry("PEPTIDEWWK")) == 201)
            with ThreadPoolExecutor(4) as pool:
                list(pool.map(send, range(DEPOSITS)))

        def withdraw(lab):
            for number in itertools.takewhile(lambda _: not is_over.is_set(), range(1, DEPOSITS)):
                mesh.at_lab(lab, f"/v1/deposits/{number}", method="DELETE")

        def search(seconds):
            began, missed, asked = time.monotonic(), {}, []
            with ThreadPoolExecutor(32) as pool:
                while (at := time.monotonic() - began) < seconds:
                    asked.append((round(at, 2), pool.submit(mesh.ask, "PEPTIDEWWK")))
                    time.sleep(0.05)
            for at, answer in asked:
                for lab, why in answer.result()[1]["missing"].items():
                    missed.setdefault((lab, why), []).append(at)
            print("  ", {key: f"{len(times)} times, {times[0]} to {times[-1]} s" for key, times in missed.items()} or "all covered", flush=True)
            return sum(len(times) for (_, why), times in missed.items() if why == "behind")

        [thread.join() for thread in at_every_lab(fill)]
        until("the deposits are searched", lambda: list(mesh.ask("PEPTIDEWWK")[1]["covered"].values()) == [DEPOSITS] * LABS)
        is_over, behind, replicas = threading.Event(), 0, mesh.nodes("directory")
        curators = at_every_lab(withdraw)
        try:
            for replica in replicas:
                behind += search(2)
                os.kill(replica["pid"], signal.SIGSTOP)
                try:
                    behind += search(5)
                finally:
                    os.kill(replica["pid"], signal.SIGCONT)
                all_well(replicas)
        finally:
            is_over.set()
            [thread.join() for thread in curators]
        return behind and f"healthy labs were behind {behind} times"


def labs_of_one_node():
    return play(1)


def labs_of_three_nodes():
    return play(3)


judge(labs_of_one_node, labs_of_three_nodes)
