"""What the administrator removes: tokens, members of groups, labs and their nodes."""

import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from ...harness.ports import free_addresses
from .stage import GROUP, LAB, LABS, case


def revoke_token(stage):
    stage.admin("revoke-researcher", "ada")
    stage.removed("R3", token="ada")


def remove_from_group(stage):
    stage.admin("remove-from-group", GROUP, "ada")
    stage.removed("R5", who="ada")


def suspend(stage):
    stage.admin("suspend-lab", LAB)
    stage.removed("R5")


@case()
def token_handed_from_gateway_to_gateway(stage):
    """Each restore finds the record at another gateway, and the first finds it only on a disk."""
    (first, *others), backup = stage.gateways, stage.back_up()
    stage.kill(*others)
    revoke_token(stage)
    stage.watch(11)
    stage.kill(first)
    stage.restore(backup)
    stage.start(first)
    stage.watch(10)
    stage.start(*others)
    stage.watch(5)
    stage.put_back(None, first)
    stage.restore(backup)
    stage.watch(10)
    stage.start(first)
    stage.watch(5)


@case()
def token_replaced(stage):
    """Giving the old token's revocation back must not hit a later token of the same researcher."""
    backup, late = stage.back_up(), stage.gateways[0]
    stage.add_researcher("ada.2")
    stage.removed("R3", token="ada")
    stage.admin("revoke-researcher", "ada")
    stage.removed("R3", token="ada.2")
    stage.watch(11)
    stage.kill(late)
    stage.restore(backup)
    stage.add_researcher("ada.3")
    stage.served(who="ada.3")
    stage.start(late)
    stage.watch()
    stage.served(who="ada.3")


@case()
def token_revoked_while_the_gateways_disks_are_full(stage):
    """They have room again long before they restart."""
    backup = stage.back_up()
    first, *others = stage.gateways
    stage.kill(*others)
    with stage.faults.full(first):
        revoke_token(stage)
        stage.watch(11)
    stage.watch()
    stage.kill(first)
    stage.restore(backup)
    stage.start(first)
    stage.watch(10)
    stage.start(*others)
    stage.watch(3)


@case()
def token_among_thousands_of_revocations(stage):
    """Only one gateway has them, and the other must get them all through the restored directory."""
    backup, (_, *others) = stage.back_up(), stage.gateways
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda _: stage.mesh.command("admin", "add-researcher", "bo", "--replace"), range(4000)))
    revoke_token(stage)
    stage.watch(11)
    stage.put_back(None, *others)
    stage.restore(backup)
    stage.watch(10)
    stage.start(*others)
    stage.watch(5)


@case()
def token_whose_record_is_damaged_at_every_gateway(stage):
    """The directory still has it, so the gateways must mend their copies in time for a later restore."""
    backup = stage.back_up()
    revoke_token(stage)
    stage.watch(11)
    stage.kill(*stage.gateways)
    for path in (path for name in stage.gateways for path in Path(stage.mesh.nodes[name]["data_dir"]).iterdir()):
        data = bytearray(path.read_bytes() or b"?")
        data[len(data) // 2] ^= 1
        path.write_bytes(data)
    stage.start(*stage.gateways)
    stage.watch(10)
    stage.kill(*stage.gateways)
    stage.restore(backup)
    stage.start(*stage.gateways)
    stage.watch(10)


@case()
def token_revoked_just_before_a_restore(stage):
    """A gateway that has once refused the token knows of the revocation."""
    backup = stage.back_up()
    stage.admin("revoke-researcher", "ada")
    stage.within(10, lambda: not any(stage.witness(gateway, "ada") for gateway in stage.gateways))
    stage.put_back(backup, *stage.replicas)
    stage.removed("R3", 0, token="ada")
    stage.restore(backup)
    stage.watch()


@case()
def token_of_a_researcher_whom_the_directory_forgot(stage):
    """A gateway that is cut off still accepts the token. Repeating the command must end that once the cut ends."""
    backup = stage.back_up()
    stage.add_researcher("bo")
    stage.served(who="bo")
    with stage.blind(stage.gateways[0]):
        stage.restore(backup)
        stage.admin("revoke-researcher", "bo", must_work=False)
    stage.removed("R3", token="bo")
    stage.watch()


@case()
def token_and_a_directory_on_empty_disks(stage):
    stage.add_researcher("bo")
    revoke_token(stage)
    stage.watch(11)
    stage.tokens["ada.old"] = stage.tokens.pop("ada")
    stage.lapse()
    stage.removed("R3", 0, token="ada.old")
    stage.begin_again()
    stage.add_researcher("bo.2")
    stage.removed("R3", token="bo")
    stage.served(who="bo.2")
    stage.watch()


def undone_around_restores(stage, remove, undo):
    """A removal outlasts a restore. Its end outlasts a gateway's old copy, and does not end the next removal."""
    backup, late = stage.back_up(), stage.gateways[0]
    remove(stage)
    stage.watch(11)
    stage.kill(*stage.gateways)
    stage.restore(backup)
    stage.start(*stage.gateways)
    stage.watch(8)
    stage.kill(late)
    stage.lapse()
    stage.admin(*undo)
    stage.served()
    stage.start(late)
    stage.watch(8)
    stage.served()
    stage.kill(late)
    stage.restore(backup)
    stage.watch(5)
    remove(stage)
    stage.watch(10)
    stage.start(late)
    stage.watch(8)
    stage.restore(backup)
    stage.watch(10)


@case()
def group_left_and_joined_around_restores(stage):
    stage.open_to_the_group_alone()
    undone_around_restores(stage, remove_from_group, ("add-to-group", GROUP, "ada"))


@case()
def suspension_and_its_end_around_restores(stage):
    undone_around_restores(stage, suspend, ("reinstate-lab", LAB))


@case()
def group_removal_repeated_as_the_guide_says(stage):
    """Removed, added and removed again. After the restore all three commands are repeated, in order."""
    stage.open_to_the_group_alone()
    backup = stage.back_up()
    for _ in range(2):
        stage.lapse()
        stage.admin("remove-from-group", GROUP, "ada")
        stage.admin("add-to-group", GROUP, "ada")
        remove_from_group(stage)
        stage.watch(12)
        stage.restore(backup)
        stage.watch(8)


@case()
def group_of_a_revoked_researcher_whose_name_is_used_again(stage):
    """Revoking takes a researcher out of their groups, so whoever gets the name next is in none."""
    stage.open_to_the_group_alone()
    backup = stage.back_up()
    revoke_token(stage)
    stage.add_researcher("ada.2")
    stage.watch(11)
    was_in_group = bool(stage.witness(stage.gateways[0], "ada.2"))
    stage.step(f"the new token is in the group: {was_in_group}")
    stage.restore(backup)
    stage.watch(5)
    stage.add_researcher("ada.3")
    if not was_in_group:
        stage.removed("R5", 0, who="ada.3")
    stage.watch()


@case(idle=[LAB])
def lab_revoked_and_remembered_by_other_labs_alone(stage):
    backup = stage.back_up()
    stage.kill(LAB)
    stage.revoke_lab()
    stage.watch()
    stage.forget_outside_the_lab(backup)
    stage.watch(10)
    stage.start(LAB)
    stage.watch()


@case(idle=[LAB])
def lab_revoked_behind_blind_gateways(stage):
    backup = stage.back_up()
    with stage.blind(LAB, *stage.gateways):
        stage.revoke_lab()
        stage.watch()
        stage.kill(*stage.aggregators)
        stage.restore(backup)
        stage.start(*stage.aggregators)
        stage.watch(10)
    stage.watch(10)


@case()
def lab_revoked_again_after_the_directory_forgot_it(stage):
    """The lab joins after the backup, and nobody remembers its revocation."""
    folder, binary, backup = stage.mesh.folder, stage.mesh.binary, stage.back_up()
    registrar, address = free_addresses(2)
    processes = [stage.mesh.spawn([binary, "admin", "serve", "--listen", registrar, "--mesh", folder / "mesh"], "registrar")]
    try:
        stage.watch(1)
        stage.record.note("renumbering")  # The members change too.
        stage.admin("invite", "newcomer", "--registrar", registrar, "-o", str(folder / "invitation"))
        subprocess.run([binary, "join", folder / "invitation", "--dir", folder / "newcomer", "--listen", address, "--no-start"],
                       capture_output=True, check=True)
        with stage.blind(*stage.mesh.named("lab")):
            stage.admin("revoke-lab", "newcomer")
            stage.forget_outside_the_lab(backup)
            stage.admin("revoke-lab", "newcomer")
        processes.append(stage.mesh.spawn([binary, "node", "--config", folder / "newcomer" / "node.toml"], "newcomer"))
        stage.watch()
        coverage = stage.search("client", [])["body"]["coverage"]
        stage.expect("R4", "the members", sorted([*coverage["covered"], *coverage["missing"]]), LABS)
    finally:
        for process in processes:
            process.kill()


@case(idle=[LAB])
def certificate_revoked_across_a_restore(stage):
    backup = stage.back_up()
    stage.record.note("departure", lab=LAB)
    stage.admin("revoke-certificate", LAB)
    stage.removed("R4")
    stage.watch()
    stage.kill(LAB, *stage.gateways, *stage.aggregators)
    stage.restore(backup)
    stage.start(LAB, *stage.gateways, *stage.aggregators)
    stage.watch()


@case(idle=[LAB])
def retirement_while_the_lab_is_down(stage):
    """The administrator is told not to repeat `retire` after a restore."""
    backup = stage.back_up()
    stage.kill(LAB)
    stage.record.note("retirement", lab=LAB, deposit=1)
    stage.admin("retire", LAB, "1", "--yes")
    stage.removed("R1", secret=stage.secret)
    stage.watch(11)
    stage.restore(backup)
    stage.start(LAB)
    stage.watch()


@case()
def suspension_ended_at_a_directory_on_empty_disks(stage):
    suspend(stage)
    stage.watch(11)
    stage.begin_again()
    stage.watch(8)
    stage.lapse()
    stage.admin("suspend-lab", LAB)
    stage.admin("reinstate-lab", LAB)
    stage.served()


@case()
def group_joined_at_a_directory_on_empty_disks(stage):
    stage.open_to_the_group_alone()
    remove_from_group(stage)
    stage.watch(11)
    stage.begin_again()
    stage.watch(8)
    stage.lapse()
    stage.admin("add-to-group", GROUP, "ada")
    stage.served()


@case()
def group_of_a_researcher_whom_the_directory_forgot(stage):
    stage.open_to_the_group_alone()
    backup = stage.back_up()
    stage.add_researcher("bo")
    stage.admin("add-to-group", GROUP, "bo")
    stage.admin("remove-from-group", GROUP, "bo")
    stage.watch(5)
    stage.restore(backup)
    stage.watch(5)
    stage.add_researcher("bo")
    stage.admin("add-to-group", GROUP, "bo")
    stage.served(who="bo")


@case(idle=LABS)
def suspension_at_the_same_place_in_two_histories(stage):
    """One backup is restored twice, and the same commands follow. The first's end must not end the second."""
    backup, late = stage.back_up(), stage.gateways[0]
    stage.forget_outside_the_lab(backup)
    stage.watch(6)
    stage.admin("suspend-lab", LAB)
    stage.watch(3)
    stage.admin("reinstate-lab", LAB)
    stage.watch(3)
    remembering = stage.back_up(late)
    stage.forget_outside_the_lab(backup)
    stage.watch(6)
    suspend(stage)
    stage.put_back(remembering, late)
    stage.start(late)
    stage.watch()


@case()
def gateway_revoked_across_a_restore(stage):
    backup, revoked = stage.back_up(), stage.gateways[0]
    stage.admin("revoke-certificate", revoked)
    stage.removed("R4", gateway=revoked)
    stage.watch()
    stage.put_back(None, revoked)
    stage.kill(*stage.aggregators)
    stage.restore(backup)
    stage.start(revoked, *stage.aggregators)
    stage.watch()
