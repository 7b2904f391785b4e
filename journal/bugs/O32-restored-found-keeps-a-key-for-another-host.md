# O32: After a restore of the administrator's folder, `admin found` keeps a key for another host

An independent tester of the fixes for operators found it. It is open, and no fix has been tried.

**Promise.** reference/machines.md: "a node also gets a new key if you correct or change its host's name". BACKUP-5.

**How it shows.** Found with address A, back up the administrator's folder, change to B, restore the folder, found with A. It exits 0 with
"keeps its key", and the node's folder has the certificate for B. 3 of 3; the control passes.

**Cause.** `crates/admin/src/founding/mod.rs:100` looks the held serial up in the records, which have forgotten it.

**Before.** cfd37781 has it too. It is a gap in the fix of O23. 0.3.0 was not tried.

**Mend.** Read the hosts from the held certificate itself.

## Tests

The probe `restored_found_keeps_a_key_for_another_host` is expected to fail, and its control to pass.
