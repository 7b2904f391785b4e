# AS3: While one replica is down, a clean restart of another's container stops the directory if that has an init

It is open. Found in 0.5.0 by a reading of what we depend on.

## How it shows, and why

- **The code** takes any other id to mean that `/dev/shm` outlasts the stop (`node/src/witness_file.rs:38`). So it tells the leader nothing (`directory/src/replica/resuming.rs:42`).
- **Outside,** `docker run --init` and images with tini make the init the first process (tini's README). The container's `/dev/shm` ends all the same.
- **Harm.** K44 is back. With one replica of three down, a clean restart of another gave no receipt for 60 s, and `/healthz` offered `recover --accept-data-loss`. **0.4.0 passes this probe.** `docs/design/directory.md` promises the farewell for any container. I staged it with namespaces and a shell as the init, and not with Docker.
- **Fix.** Ask whether the process is in the machine's first namespace of process ids.

## Tests

[`replica_under_an_init_leaves_no_witness`](../../checks/probes/directory/replica_under_an_init_leaves_no_witness.py) is expected to fail.
