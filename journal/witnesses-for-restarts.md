# Going on without a replica after a restart

## The problem

No replica trusts its disk, so one that starts needs a majority of the others, or else every slot ([directory.md](directory.md#why-it-is-safe)). A stress test of 0.4.0 showed two prices of that.
With one replica of three down, a crash of another stopped all deposits ([V7](bugs/V7-one-crash-stops-the-directory.md)). After an orderly shutdown, one replica that did not return stopped all searches ([W300](bugs/W300-shutdown-needs-every-replica.md)).

The proof that V7 had no cure assumed that a process leaves nothing but its disk. It also leaves its machine's memory, which no backup, image or empty disk sets back.

## The witness

A replica keeps a file on a tmpfs (`directory/storage/volatile_witness.rs`). It has the vote and the last entry of the log, and the *names* of the incarnations that have run on that log without forgetting anything.
It is written before each write of the log, when either end is right, and again before the write is acknowledged. That is two writes of under a page to memory, beside a sync.
A process whose log ends there *stands for* those names. It is used in two ways.

| Who is left | What happens | Cost to users |
|---|---|---|
| A member that has kept running | The replica takes its old name, as if it had been paused (`resuming.rs`) | An election at most |
| A majority that stand for the voters of their highest log | After 3 s they recover without the rest, in a new era (`witnessed_recovery.rs`) | As after any restart of the directory |

## Why it is safe

*A name belongs to one machine.* So a slot that has moved on elsewhere has a name which the old witness lacks, and a majority of the old voters know that name. The old machine then counts for nothing, though its disk and its witness agree.

*A witnessed recovery is an election.* Its slots stand for a majority of every set of voters in the winner's log, so that log has all that was committed. Their pledges end that majority. Only they get seats.
They keep their names, so a recovery that is cut short can be repeated. Whatever the new members commit is on a majority of the slots, and so in the highest log of any later majority.

*A recovery of every slot erases the names.* It may seat a slot that stands for nobody, and commit with it. An old name of that slot could then meet one that never got the new entries.

*A leader's snapshot is acknowledged before the log ends there.* So the witness drops every earlier end before the snapshot is installed.

*A pledge can be taken back, until the slot has the new era's entries.* A replica that pledges and then crashes may take its old name again, beside a member that the recovery left out.
The new era then has no majority, and so no command: none is proposed before its members are committed. A log with an unused era loses to a higher one.

**A test by somebody else** ran real processes for 45 minutes in all, in ten meshes of three or five replicas, with deposits, withdrawals and revocations. It drew 540 faults: crashes, orderly shutdowns, lost witnesses, old and empty disks, moves to another `witness_dir` and back, and in three meshes replicas of 0.4.0.
Replicas took their seats again 16 times, and recovered without a slot over 30 times. No serving replica had an old revision, no number changed, nothing came back, and no node reported a loss.

## Options

| Option | Why not |
|---|---|
| The witness only says that the disk is current | Unsafe with one old disk: a slot moves to another machine, commits there, and is started on the old one again. `a_machine_that_the_slot_has_left_waits` has that |
| Let two replicas resume their names, with no running member | Simpler, and needs no new era. But if a majority go back to old machines, or to a backup after running another release, the old era would serve as if nothing had happened. A new era makes that an ordinary restore |
| A second file beside the key, as labs have | An image of the whole machine sets both back |
| Evict the silent replica | A cut that moves to another replica would then stop the directory |
| Let the keepers witness each era and each clean stop | It would outlast a reboot. But an era would have to be on most keepers before it took any change, and they usually stop first. We did not build it |

## One witness, never two

A replica that stops cleanly used to tell the leader ([K44](bugs/K44-one-restart-stops-the-directory.md)), which outlasts a reboot. Our first design kept that beside the new witness, and was unsafe twice over.
The replica could resume elsewhere on the leader's word, while its old machine still vouched for it. Or it could recover without the leader, reboot on an old disk, and then get its name from that leader. Tying the farewell to the machine's identity cures only the first.

So a clean stop chooses one, and a wrong choice costs only time. It tells the leader if the memory is about to go: the process is a container's first, or the machine has barred logins to shut down. We could not try that under a real systemd.
**One case got worse:** a replica that is stopped by hand, and whose machine then reboots while a third is down, now waits. `witness_dir = ""` brings the old behaviour back.

## What is left

After a reboot nothing proves a disk. Two replicas of three that return see the same if one of them is an old copy, and the other had missed all that the first and the third did since. `status` names the command for that.

## Wrong guesses

- **"A pledge can always keep its names."** See the recovery of every slot above. We found that on paper.
- **"A replica should resume whenever it can."** A machine's snapshot with its memory, taken while the service is stopped, would then bring back a name that has since acknowledged more. So it is admitted under a new name whenever a leader can do that.
