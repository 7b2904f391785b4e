# AS4: While one replica is down, a clean restart of another stops the directory if systemd has cleaned `/dev/shm`

Found in 0.5.0 by a reading of what we depend on.

## How it shows, and why

- **The code** opens the file once, and counts on it for as long as it has the handle (`directory/src/storage/volatile_witness.rs:90`, `replica/resuming.rs:43`).
- **Outside,** logind by default deletes all of a user's files in `/dev/shm` at their last logout (`user_finalize` in `logind-user.c`, and `clean-ipc.c`). System users are spared, so **the guide's setup is safe.** A replica under an ordinary account is not, and no page says so.
- **Harm.** The replica stays `ok`, and a clean stop leaves neither witness nor farewell. The outage is that of AS3. The probe deletes the file itself.

## Fix

A replica looks four times a second, and as it stops, whether its witness still has a name, and makes it again if not. If it cannot, it tells the leader as it stops.

## Cost

Four calls of `fstat` a second.

## Tests

`a_witness_that_is_deleted_is_made_again`, and the probe `removed_witness_goes_unnoticed`.
