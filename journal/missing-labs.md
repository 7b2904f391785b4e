# Why is this lab missing?

## The problem

An operator who followed the guide stopped one lab, froze one, misconfigured one and left one on an old release. All four read the same in `status`, with no time.
The roll call had since separated `stalled` from `unreachable`, and no more. With 2,000 labs, some are always missing, and each costs the administrator a letter. That letter should say what to do.

## Who can know what

A lab that is gone cannot be asked, so all evidence must be left behind beforehand, or come from others.

| Evidence | Kept by | What it adds by itself |
|---|---|---|
| A goodbye on SIGTERM | the replica at which the lab checks in | `stopped` |
| Whether the connection that carried the last check-in was closed by the far side | that replica | `crashed`, since only a living kernel closes a socket |
| The roll call's `stalled` | gateways | `frozen` against `silent`: a frozen process's kernel still answers TCP's probes |
| A handshake that proved a certificate, and then failed on the version | replicas | `outdated`, for a release that cannot even check in |
| Symptoms in each check-in, each with its age | that replica | `behind`, `stuck`, `damaged`, `one_leaf`, `no_leaf`, the disk and the memory, with their times |
| The node's clock and the end of its certificate | that replica | `clock` and `certificate`, also after the certificate has shut the lab out |
| When each lab could last be asked | gateways | A time for `suspended`, `revoked` and `no_path`, and one that outlasts a restart of the replicas |

One function, `admin/diagnosis`, turns those into findings. `status --lab`, `lab doctor` and the metrics all use it, so they cannot disagree on the rules.

## Options that lost

These were weighed and not built.

- **Leaves as the witnesses of a hang-up.** A lab has two, moves between them, and a leaf that restarts forgets. The replica already holds the last report, so the ending belongs beside it.
- **Last words in the Raft log.** They would outlast restarts. But a lost region would write hundreds of entries in the worst minute, and a stored command must be read for ever. The gateways' times cover the usual case, a rolling restart, for nothing.
- **Reading a name out of a certificate that failed TLS.** It would show a wrong certificate from afar, but anybody could then put words into a lab's record. The doctor finds it instead.
- **A roll call for the doctor.** Any lab could then make every gateway ask all 2,000. The doctor gets the paths that gateways report anyway, filtered to its own lab.
- **A doctor that opens real links to the leaves.** A leaf keeps a node's four newest links, so a few doctors would break the running node's. It sets TLS up and leaves before the greeting.
- **Causes as an enum on the wire.** A lab may be a year newer or older than a replica, and one unknown variant would lose its whole check-in, with the revocations in the reply. They travel as names, and an unknown one reads `other`.

## Wrong guesses

- "The doctor is a harmless reader." It connects with the node's certificate, so its hang-up would have turned a frozen lab into a crashed one. Only the connection that carried the last check-in counts.
- "A path to the lab means that it is searched." The first staging had the doctor say `searched` of a damaged lab and of one whose index did not fit. It now also needs a node with no grave finding.
- The same run showed a second finding, `other`, beside each wrong address, certificate and clock: the node's own complaint of the same thing. It is dropped when the doctor has found why the node cannot connect.
- That staging itself first expected only `stuck` of a lab whose second node it had stopped. The command rightly named the stopped node too.
  It also expected `behind` as soon as that node was back. But a lab says `stuck` until the first whole file has come, as the guide to deposits always stated. The advice now says so, and the staged lab has 40 files in place of one.
- A share of the disk is no measure of a full one: 5% of a large array is months of deposits. The warning comes under 1 GB.

## What stays unknown

A node that cannot connect leaves no trace, so `status --lab` shows how it last ended, and says so. A machine that is off looks like a cut network. Nobody knows since when a file has been wrong,
and the directory keeps no time for a level.

## What was staged

The probe stages 19 labs of one mesh at once, and then a lab with two nodes. Its slow link found [F1172](bugs/F1172-no-refill-over-a-thin-link.md).
A lab below the mesh's level was staged once by hand, in a mesh of a build that speaks level 16: both commands said `outdated` until it was upgraded.
`disk_hangs`, `policy_unsaved`, `overloaded`, `invalid`, `no_path`, `left` and a certificate that has really ended were not staged on processes for these commands.

## Tried by somebody who did not write it

Both corrected expectations of the two-node scene are right. Each finding names its node, so a stopped one must be listed, and the scene demands the exact set of causes. The guide of 0.2.0 already said that the complaint goes "when the first file arrives".
With 40 files the scene still demands `behind`. It does not cover a first file that takes long, for all of which the lab reads `stuck`.

A lab that comes and goes found [F1203](bugs/F1203-flapping-lab-fires-no-alert.md), and comparing a client's counts with the gateway's [F1204](bugs/F1204-refused-bundle-is-not-counted.md). Partial answers agreed exactly in three runs.
In an overload, 1 of 900 searches counted as answered and reached its client as a 503, since an answer can still expire after it is ready. Every series of 0.2.0 is still there, apart from the one that the changelog renames.
Just after 3 of 10 restarts of a replica, `status` blamed well nodes once, since their reports had gone with it. We left that: it is far shorter than any alert's delay, and a second look would slow the command whenever a machine is down.

The dashboard type-checks against the definitions in `@grafana/schema` 11.1, and no two panels overlap. It has still not been drawn.
