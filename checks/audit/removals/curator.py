"""What a curator removes: deposits, the lab itself, and researchers."""

import itertools
import shutil

from .stage import LAB, case


@case(nodes=2)
def withdrawal_missed_by_a_stopped_node(stage):
    (first, second), backup = stage.nodes, stage.back_up()
    stage.kill(second)
    stage.watch(1)
    stage.withdrawn(is_alone=True)
    stage.watch(11)
    stage.kill(first)
    stage.forget_outside_the_lab(backup)
    stage.start(second)
    stage.watch()
    stage.start(first)
    stage.deposit()


@case(nodes=2)
def withdrawal_missed_by_a_node_that_starts_in_the_outage(stage):
    """It has been running since before the directory restarted, and still knows nothing."""
    (first, second), backup = stage.nodes, stage.back_up()
    stage.kill(second)
    stage.watch(1)
    stage.withdrawn(is_alone=True)
    stage.watch(11)
    stage.kill(first, *stage.replicas)
    stage.start(second)
    stage.watch(10)
    stage.restore(backup)
    stage.watch()
    stage.start(first)
    stage.deposit()


@case(nodes=2)
def withdrawal_missed_through_two_restarts_of_the_directory(stage):
    """The node sees the restored directory, and then sees it restart."""
    (first, second), backup = stage.nodes, stage.back_up()
    stage.kill(second)
    stage.watch(1)
    stage.withdrawn(is_alone=True)
    stage.kill(first)
    stage.restore(backup)
    stage.start(second)
    stage.watch(11)
    stage.restart(*stage.replicas)
    stage.watch()
    stage.start(first)
    stage.deposit()


@case(nodes=3)
def withdrawal_missed_by_a_paused_node_of_three(stage):
    (*others, sleeper), backup = stage.nodes, stage.back_up()
    with stage.blind(sleeper), stage.faults.paused([sleeper]):
        stage.withdrawn()
        stage.watch(2)
        stage.kill(*others)
        stage.forget_outside_the_lab(backup)
    stage.watch(20)
    stage.start(*others)
    stage.deposit()


@case(nodes=3)
def withdrawal_whose_last_record_comes_back_late(stage):
    """Two nodes that know nothing meet a restored directory. Then the third returns."""
    (first, second, third), backup = stage.nodes, stage.back_up()
    stage.kill(third)
    stage.withdrawn()
    stage.lapse()
    stage.record.note("renumbering")
    stage.kill(first)
    stage.put_back(None, second)
    stage.restore(backup)
    stage.start(second, third)
    stage.watch()
    stage.start(first)
    stage.removed("R1", 15, secret=stage.secret)
    stage.watch(20)
    stage.deposit()


@case(nodes=2)
def withdrawal_missed_by_a_node_that_meets_an_empty_directory(stage):
    first, second = stage.nodes
    stage.kill(second)
    stage.watch(1)
    stage.withdrawn(is_alone=True)
    stage.watch(11)
    stage.kill(first)
    stage.begin_again()
    stage.start(second)
    stage.watch()
    stage.start(first)
    stage.deposit()


@case(nodes=4)
def withdrawal_missed_by_two_nodes_of_four(stage):
    knowing, missing, backup = stage.nodes[:2], stage.nodes[2:], stage.back_up()
    stage.kill(*missing)
    stage.watch(1)
    stage.withdrawn()
    stage.watch(11)
    stage.kill(*knowing)
    stage.forget_outside_the_lab(backup)
    stage.start(*missing)
    stage.watch()
    stage.start(*knowing)
    stage.deposit()


@case(nodes=2)
def withdrawal_missed_by_a_node_that_starts_behind_a_cut(stage):
    (first, second), backup = stage.nodes, stage.back_up()
    stage.kill(second)
    stage.watch(1)
    stage.withdrawn(is_alone=True)
    stage.kill(first)
    with stage.blind(second):
        stage.start(second)
        stage.watch(10)
        stage.restore(backup)
    stage.watch()
    stage.start(first)
    stage.deposit()
    stage.expect("W2", "what is left of it", stage.within(45, lambda: not stage.traces(stage.secret, "no digest")), True)


@case(nodes=2)
def withdrawal_repeated_while_the_peer_is_paused(stage):
    """The first try is recorded and not confirmed. A second must not be confirmed for that reason alone."""
    (first, second), backup = stage.nodes, stage.back_up()
    with stage.blind(second), stage.faults.paused([second]):
        is_confirmed = any(stage.try_to_withdraw(stage.secret_number) for _ in range(2))
        if is_confirmed:
            stage.removed("R1", secret=stage.secret)
        stage.kill(first)
        stage.restore(backup)
    stage.watch()
    stage.start(first)
    stage.watch(3)
    stage.withdrawn()
    stage.watch()


@case(idle=[LAB])
def withdrawal_relearnt_between_two_restores(stage):
    """The lab's disk goes back, and later the directory. At each time one of them remembers."""
    disk, backup = stage.back_up(LAB), stage.back_up()
    stage.withdrawn()
    stage.put_back(disk, LAB)
    stage.start(LAB)
    stage.watch(8)
    stage.kill(LAB)
    stage.forget_outside_the_lab(backup)
    stage.start(LAB)
    stage.watch()
    stage.expect("W3", "depositing it again", stage.load.deposit(LAB, stage.secret), 409)
    stage.deposit()


@case(idle=[LAB])
def withdrawal_on_a_full_disk(stage):
    backup = stage.back_up()
    with stage.faults.full(LAB):
        if any(stage.try_to_withdraw(stage.secret_number) for _ in range(2)):
            stage.removed("R1", secret=stage.secret)
        stage.kill(LAB)
    stage.forget_outside_the_lab(backup)
    stage.start(LAB)
    stage.watch()


@case(nodes=2)
def withdrawal_while_the_peers_disk_is_full(stage):
    (first, second), backup = stage.nodes, stage.back_up()
    with stage.faults.full(second):
        if any(stage.try_to_withdraw(stage.secret_number) for _ in range(2)):
            stage.removed("R1", secret=stage.secret)
        stage.kill(second)
    stage.put_back(None, first)
    stage.forget_outside_the_lab(backup)
    stage.start(first, second)
    stage.watch()


@case(idle=[LAB])
def number_given_again_behind_a_blind_gateway(stage):
    """The lab and the directory both go back. The new deposit is kept, and the old can be withdrawn again."""
    disk, backup = stage.back_up(LAB), stage.back_up()
    stage.deposit()
    stage.withdrawn()
    stage.watch(3)
    stage.allow_renumbering()
    with stage.blind(stage.gateways[0]):
        stage.watch(9)
        stage.put_back(disk, LAB)
        stage.restore(backup)
        stage.start(LAB)
        name = f"{stage.seed}.{LAB}.secret9.bulk40"
        stage.expect("R8", "a new deposit is saved", stage.within(20, lambda: stage.load.deposit(LAB, name) in (200, 201)), True)
        stage.secrets.append(name)
        stage.watch(10)
        for gateway in stage.gateways:
            answer = stage.load.search(gateway, "sweep.renumbered", [name], stage.record.now())["body"]
            hits = [hit["lab"] for hit in answer["results"][0]["hits"]]
            stage.expect("F1", f"{gateway} covers the lab without the new deposit: {answer['coverage']}",
                         LAB in answer["coverage"]["covered"] and LAB not in hits, False)
    stage.served(name)
    stage.expect("R7", "the first can be withdrawn", stage.try_to_withdraw(1, digest=stage.load.listing(LAB)[0]["digest"]), True)
    stage.removed("R1", secret=stage.secret)
    stage.watch()
    stage.served(name)


@case(nodes=2, idle=[LAB])
def number_given_again_while_a_node_remembers_the_old_one(stage):
    """A node comes back on a disk from a history that was given up, in which this number was withdrawn."""
    disks, backup = [stage.back_up(node) for node in stage.nodes], stage.back_up()
    stage.deposit()
    stage.withdrawn()
    late = stage.back_up(stage.nodes[1])
    stage.allow_renumbering()
    for disk, node in zip(disks, stage.nodes):
        stage.put_back(disk, node)
    stage.restore(backup)
    stage.start(*stage.nodes)
    name = stage.deposit()
    stage.put_back(late, stage.nodes[1])
    stage.start(stage.nodes[1])
    stage.watch()
    stage.served(name)
    stage.kill(stage.nodes[0])
    stage.served(name)
    stage.start(stage.nodes[0])
    stage.restart(*stage.replicas)
    stage.watch()
    stage.served(name)


@case(idle=[LAB])
def withdrawal_repeated_by_digest(stage):
    """The lab and the directory both go back to before two withdrawals, and one of those numbers is given again."""
    def withdraw(digest):
        outcome = stage.mesh.command("withdraw", digest, "--lab", LAB, "--yes")
        stage.step(f"withdraw {digest}: {outcome.returncode} {outcome.stderr.strip()}")
        stage.expect("R7", f"withdraw {digest} {outcome.stderr.strip()}", outcome.returncode, 0)

    disk, backup = stage.back_up(LAB), stage.back_up()
    stage.deposit()
    forgotten_number, digests = stage.secret_number, [each["digest"] for each in stage.load.listing(LAB, 0)]
    stage.allow_renumbering()
    for digest in digests:
        withdraw(digest)
    stage.put_back(disk, LAB)
    stage.restore(backup)
    stage.start(LAB)
    name = stage.deposit()
    stage.expect("X1", "the new deposit's number", stage.secret_number, forgotten_number)
    stage.served()
    for digest in digests:
        withdraw(digest)
    stage.removed("R1", secret=stage.secret)
    stage.watch()
    stage.served(name)


def give_numbers_again(stage, cut):
    """Leaves and gateways keep running, and know the bins and ceilings of five deposits that are then forgotten."""
    disks, backup = [stage.back_up(node) for node in stage.nodes], stage.back_up()
    for _ in range(5):
        stage.deposit()
    stage.watch(5)
    stage.allow_renumbering()
    with cut:
        for disk, node in zip(disks, stage.nodes):
            stage.put_back(disk, node)
        stage.restore(backup)
        stage.start(*stage.nodes)
        names = []
        for more in (2, 3, 2):  # Fewer than were forgotten, as many, and more.
            for _ in range(more):
                names.append(f"{stage.seed}.{LAB}.secret{len(names)}.again.bulk40")
                is_saved = stage.within(20, lambda: stage.load.deposit(LAB, names[-1]) in (200, 201))
                stage.expect("R8", f"{names[-1]} is saved", is_saved, True)
            stage.watch(10)
            for gateway, name in itertools.product(stage.gateways, names):
                answer = stage.load.search(gateway, "sweep.again", [name], stage.record.now())["body"]
                is_lacking = LAB in answer["coverage"]["covered"] and not answer["results"][0]["hits"]
                stage.expect("F1", f"{gateway} covers the lab without {name}: {answer['coverage']}", is_lacking, False)
    stage.secrets += names
    for name in names:
        stage.served(name)


@case(idle=[LAB], flags=["--set", "leaf.ceilings_from=0"])
def numbers_given_again_under_running_leaves(stage):
    give_numbers_again(stage, stage.blind())


@case(nodes=2, idle=[LAB], flags=["--set", "leaf.ceilings_from=0"])
def numbers_given_again_under_running_leaves_and_a_blind_gateway(stage):
    give_numbers_again(stage, stage.blind(stage.gateways[0]))


@case(idle=[LAB])
def numbers_given_again_while_the_leaves_are_cut_off(stage):
    """They cannot hear of the new deposits, and must not rule the lab out by the forgotten ones."""
    give_numbers_again(stage, stage.faults.cut((stage.nodes, stage.aggregators), (stage.aggregators, stage.nodes)))


@case(idle=[LAB])
def numbers_given_again_while_leaves_and_a_gateway_are_cut_off(stage):
    near, far = [*stage.nodes, *stage.replicas], [*stage.aggregators, stage.gateways[0]]
    give_numbers_again(stage, stage.faults.cut((near, far), (far, near)))


@case(nodes=3, idle=[LAB])
def departure_missed_by_a_paused_node(stage):
    """Only the lab's other nodes reach the directory. They stop, as the guide says, and the third wakes."""
    *others, sleeper = stage.nodes
    with stage.blind(sleeper, *stage.gateways):
        with stage.faults.paused([sleeper]):
            stage.left()
            stage.kill(*others)
        stage.watch(20)


@case(nodes=2, idle=[LAB])
def departure_with_all_others_blind(stage):
    with stage.blind(stage.nodes[1], *stage.gateways, *stage.aggregators):
        stage.left()
        stage.watch()
        stage.restart(*stage.nodes, *stage.aggregators)
        stage.watch()


@case(nodes=2, idle=[LAB])
def departure_missed_by_a_stopped_node(stage):
    (first, second), backup = stage.nodes, stage.back_up()
    stage.kill(second)
    stage.watch(1)
    stage.left(is_alone=True)
    stage.kill(first)
    stage.forget_outside_the_lab(backup)
    stage.start(second)
    stage.watch()
    stage.start(first)
    stage.watch()


@case(idle=[LAB])
def departure_that_only_gateways_and_aggregators_remember(stage):
    disk, backup = stage.back_up(LAB), stage.back_up()
    stage.left()
    stage.watch(11)
    stage.put_back(disk, LAB)
    stage.kill(*stage.gateways, *stage.aggregators)
    stage.restore(backup)
    stage.start(LAB, *stage.gateways, *stage.aggregators)
    stage.watch()
    stage.forget_outside_the_lab(backup)
    stage.watch()


@case(nodes=2, idle=[LAB])
def departure_and_a_directory_on_empty_disks(stage):
    first, second = stage.nodes
    stage.kill(second)
    stage.watch(1)
    stage.left(is_alone=True)
    stage.watch(11)
    stage.kill(first)
    stage.begin_again()
    stage.start(second)
    stage.watch()
    stage.start(first)
    stage.watch()


@case(idle=[LAB])
def departure_on_a_full_disk(stage):
    backup = stage.back_up()
    with stage.blind(*stage.gateways, *stage.aggregators), stage.faults.full(LAB):
        if any(stage.try_to_leave() for _ in range(2)):
            stage.removed("R2")
        stage.kill(LAB)
        stage.restore(backup)
    stage.start(LAB)
    stage.watch()


@case(nodes=2)
def block_against_changes_at_a_node_that_missed_it(stage):
    first, second = stage.nodes
    stage.kill(second)
    stage.change_policy(researchers={"ada": "blocked"})
    stage.kill(first)
    stage.start(second)
    stage.within(15, lambda: stage.change_policy(1, researchers={"ada": "trusted"}) in (200, 202))
    stage.change_policy(1, daily_budget=500000)
    stage.start(first)
    stage.removed("R6", who="ada")
    stage.watch()
    stage.lapse()
    stage.expect("R7", "ending the block", stage.change_policy(1, researchers={"ada": None}), 200)
    stage.served()


def policy_file(stage, node):
    return next(path for path in stage.mesh.folder.glob("mesh/**/policy.toml") if node in path.parts)


def block_against_a_restored_policy(stage, is_lost):
    first, second = stage.nodes
    stage.change_policy(daily_budget=900000)
    path = policy_file(stage, first)
    old = shutil.copy(path, stage.mesh.folder)
    stage.expect("R7", "the block is confirmed", stage.change_policy(researchers={"ada": "blocked"}), 200)
    stage.kill(first, second)
    path.unlink() if is_lost else shutil.copy(old, path)
    stage.start(first)
    for budget in (800000, 700000, 600000):
        stage.within(15, lambda: stage.change_policy(daily_budget=budget) in (200, 202))
    stage.start(second)
    stage.removed("R6", who="ada")
    stage.watch()


@case(nodes=2)
def block_made_by_a_node_whose_policy_goes_back(stage):
    block_against_a_restored_policy(stage, is_lost=False)


@case(nodes=2)
def block_made_by_a_node_that_loses_its_policy(stage):
    block_against_a_restored_policy(stage, is_lost=True)


@case(nodes=2)
def block_while_the_peers_disk_is_full(stage):
    """The peer could not save it, and must not forget it once it can."""
    first, second = stage.nodes
    with stage.faults.full(second):
        stage.expect("R6", "the status of the block", stage.change_policy(researchers={"ada": "blocked"}), 202, 503)
    stage.watch()
    stage.removed("R6", 0, who="ada")
    stage.kill(first)
    stage.restart(second)
    stage.watch(10)
    stage.start(first)
    stage.watch(5)


@case(nodes=2)
def block_at_a_node_that_is_paused_while_the_other_starts(stage):
    first, second = stage.nodes
    stage.kill(second)
    stage.change_policy(researchers={"ada": "blocked"})
    with stage.faults.paused([first]):
        stage.start(second)
        stage.watch(10)
    stage.removed("R6", who="ada")
    stage.watch(11)
    stage.kill(first)
    stage.watch(5)
    stage.start(first)
    stage.watch(3)


@case()
def block_on_a_full_disk(stage):
    with stage.faults.full(LAB):
        if any(stage.change_policy(researchers={"ada": "blocked"}) in (200, 202) for _ in range(2)):
            stage.removed("R6", 0, who="ada")
        stage.kill(LAB)
    stage.start(LAB)
    stage.watch(5)
