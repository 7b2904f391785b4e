# AS3: While one replica is down, a clean restart of another's container stops the directory if that has an init

Found in 0.5.0 by a reading of what we depend on.

## How it shows, and why

- **The code** takes any other id to mean that `/dev/shm` outlasts the stop (`node/src/witness_file.rs:38`). So it tells the leader nothing (`directory/src/replica/resuming.rs:42`).
- **Outside,** `docker run --init` and images with tini make the init the first process (tini's README). The container's `/dev/shm` ends all the same.
- **Harm.** K44 is back. With one replica of three down, a clean restart of another gave no receipt for 60 s, and `/healthz` offered `recover --accept-data-loss`. **0.4.0 passes this probe.** `docs/design/directory.md` promises the farewell for any container. I staged it with namespaces and a shell as the init, and not with Docker.

## Fix

A replica takes its memory to end with it if it has process ids apart from the machine's, and that memory is its container's own. It is so if the container has a namespace for it, or if it was mounted after the container's `/proc`. Process ids alone would not do: a replica that shares the machine's `/dev/shm`, as every probe does, would give up a witness that lasts. It was tried with namespaces, and not with Docker.

## Cost

A replica in a container that runs on, such as one of LXC, tells the leader at each clean stop, and so needs that leader at its start.

## Tests

`new_memory_ends_with_any_process_that_has_process_ids_apart`, and the probe `replica_under_an_init_leaves_no_witness`.
