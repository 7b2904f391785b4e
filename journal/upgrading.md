# Upgrading a mesh of 8bd944f

The fixes changed the formats of the directory's files, the labs' logs, indexes and policies. Each conversion has tests of its own.
`checks/probes/upgrades/old_mesh_is_upgraded.py` tries them all together, on folders that the old binary has really written:

```sh
SPECTRAMESH_OLD=path/to/the/binary/of/8bd944f SPECTRAMESH=target/release/spectramesh checks/probes/upgrades/old_mesh_is_upgraded.py
```

It takes about four minutes. CI leaves it out, since it needs that second binary. `.ci/rest` builds that, and runs it.

## What it does

The old binary runs eight labs of one, two and three nodes. Each has deposits, a withdrawal and a retirement by the administrator. There are policies, a group and a budget in use.
One lab is suspended, one has left and one is revoked. One token is revoked and one replaced, and the keys of a node and of an administrator are revoked.
A lab's node and a replica of the directory are down during the last of these changes. The mesh is then stopped amid deposits.

The new binary starts on the same folders and configuration files, is killed, and starts again.

- From the first moment of each start, no removed deposit may be found, no revoked token or key may work, and no blocked researcher may get a hit.
- After each start, 1,677 answers must equal the old mesh's: every researcher's hits and coverage at both gateways, look-ups, each node's deposits and policy, the use of the budget, the groups and the status.
- Every deposit that got a receipt must be found under its number. Each node must have the files of its lab, and none that was withdrawn.
- In the end, an old file must get its old number, a removed one 409, and a new one the next number. The suspended lab is reinstated, and must give its old hits.

It does not cover five replicas, a mesh on several machines, or files that the two binaries read differently. [F69](bugs/F69-restore-changes-old-peptides.md) is about such files.

## The runs

| Scene | 043e7ad, a release build | 43129b2, a debug build |
|---|---|---|
| After SIGTERM | holds | holds, twice |
| After SIGKILL | holds | holds |
| After SIGKILL, with 5,000 deposits at one lab | holds | holds |
| After SIGTERM, started by `up` | holds | holds |

Five other runs failed while the probe was being written, each for a fault of the probe:

- One looked for a setting that the directory does not have.
- In one the hits differed. They no longer did once the last second's deposits were kept out of the searched windows.
- In one the killed old node had not saved the use of 3 spectra of a budget, which [is allowed](../docs/guide/access.md#the-daily-budget) below 1%. The probe now uses more than that.
- Two could not be staged on the old mesh. In the second, the search that was to use the budget was not in the lab's log, probably because it came before the lab's deposits were searched.
  The probe now waits for those. The first failed the same test, but did not say which part of it.

At 28af8f7, with the directory's format 9, the probe was run once more, and all four of its scenes held.
They all held at 22a8f862 too, which has the last fixes of 0.2.
