# Founding a mesh, many researchers, and what else an operator met

At 0.2.0, an operator needed 74 lines of shell and 12 files for a first search. The guide had three replicas, so a restart beside a dead one stopped the directory.

## One description

| Option | Verdict |
|---|---|
| Every node reads the description, and finds itself by its host name | A node would have two kinds of configuration, since 0.2.0's files must keep working. An edit could also shift a replica's slot at the next restart |
| A template for Ansible | It checks nothing, and not every consortium has Ansible |
| `admin found` writes the same `node.toml` and keys as a person did | Chosen. Nodes did not change at all |

The replicas go to the first five machines. We first meant to spread them over the regions, but a region that is added later would then move them. With "the first five", adding at the end is always safe,
and a changed order is refused. A repetition gives keys only to nodes without an unrevoked record in `issued/`, so there is no further state.

Two nodes of one machine that want port 443 must each be given a `listen`. We could listen on whatever their names resolve to, but Debian resolves a machine's own name to 127.0.1.1, and the node would be deaf in silence.
One port for all roles, told apart by the TLS name, would spare those addresses. It needs a process in front of the others, which every frame would cross, so we did not build it.

## 3,000 researchers

A loop over `add-researcher` stops half way at the first bad name, and cannot be repeated. So one command of the directory, `AdmitResearchers`, checks all and then admits all, with their groups.
The limit of 5,000 comes from the 1 MB of an administrator's request.

The tokens are written before the directory is asked, and that file is what makes a repetition safe. The directory passes over any token that it has seen, revoked and replaced ones too. We rejected skipping by
name as the default: a new `ada` would get no token, in silence, or the old `ada` would get her groups. Our first `--replace` revived revoked people from last year's sheet. It now refuses them.

With the debug build and five replicas, on a machine with a load of 140, one `add-researcher` took 44 ms, which is 130 s for 3,000. The sheet took 0.04 s for 10, 0.20 s for 3,000 and 0.32 s for 5,000,
and its repetition 0.12 s. All 471 searches meanwhile were complete. What does grow is each gateway's copy of the revocations, which has every name and every end of a token: 4.7 MB after 11,000 tokens.

## The log of acts

It is a file in the administrator's folder. In the directory it would outlast that folder and cover a second administrator. But `found`, `certify`, `invite` and `recover` must work when no directory does,
and a restored directory would forget. Replicas still log each command that they obey, with its certificate's name. An act is written before and after, so a killed command shows as not finished.

## The rest

| What the operator met | Now |
|---|---|
| A new region meant editing every gateway, and a moved replica stayed in new invitations | The healing tree had mended both |
| A new invitation left the old leaves | `join` edits `leaves` and `region` in place. It leaves `directory`, whose addresses may be the lab's own tunnels |
| `admin invite` as root stopped all joins | Root gives what it writes to the folder's owner. Becoming that user would be simpler, but then the invitation could not be written to root's home |
| A repeated `join ... \| tail -1 > curator.token` destroyed the token | `--token-file`. No program can stop the shell's `>`, so the guide no longer has one |
| 48 of 48 sockets ran CUBIC after a reboot | The unit loads the module, and a node warns once if it is refused. BBR needs no `sysctl` once it is loaded |
| A node that cannot start restarted for ever | The unit gives up after 20 starts in ten minutes. A special exit code for hopeless errors would need a list of those, and a port in use is on both sides of it. The price: a node that fails at once for half a minute stays down |
| A gzipped body got 400, and nginx's 413 was blamed on `--url` | Gateways already took gzip, and runs already split their batches. The message for a deposit now names nginx's setting |
| Certificates began at the founding, and so outgrew Apple's 825 days | They begin 459 days back at most. That keeps the protection against a signer whose clock is ahead. We had no Apple machine to try |
| The binary needed glibc 2.34 | `scripts/build-wheels` links with zig against 2.28. It comes from PyPI like the script's other tools, where conda-forge's sysroot would need micromamba. auditwheel passed an unoptimised build as `manylinux_2_28`, and it ran on conda-forge's glibc 2.28, where the usual build did not start. CI still links as usual, to spare a second build |

We ran the units under real systemd, in Debian 12 in QEMU. The registrar, three replicas, a leaf and a gateway all listened on 443. The kernel offered only Reno and CUBIC after its boot, and 100 of 100 sockets ran BBR
once the units had started. A gateway whose key belonged to root was in `systemctl --failed` after 131 s of emulation. That was with a limit of 25 starts in 90 s, which a slower failure would never reach, so we widened it.

## Tried by somebody who did not write it

Corrected typos and killed foundings found [F1200](bugs/F1200-corrected-host-has-no-key.md) and [F1205](bugs/F1205-killed-founding-cannot-be-repeated.md), and staff lists [F1201](bugs/F1201-last-day-breaks-the-list.md) and [F1202](bugs/F1202-other-capitals-revive-a-researcher.md).
Of 53 ways of saving or typing a sheet, each added its people or was refused with its cause. Three intakes were killed and repeated, among 6,000 researchers, and all 151 tokens that we tried worked. The log held no token and no proxy's password.
A user called `nan` cannot come from a sheet, whose reader takes that for an empty cell. The message now says so.
