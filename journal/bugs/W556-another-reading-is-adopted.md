# W556, W557: A node adopted a reading that never had a number, and erased one that had

| Bug | Found by | What happened | Fix |
|---|---|---|---|
| W556 | 51,027,154 of `begin_alike` | **A run was doubled after one restore.** A node held a file from an upload that had lost a race. Another node recorded the same file as a replacement, and the restore took that number. The mark named only the digest, so the first node adopted its own reading, which replaces nothing | The mark names the link too |
| W557 | 70,003,075 of `several_readings` | A node got no reply to a record, and was cut off for 20 s. It set the file aside, and erased it as a conversion of a withdrawn file. The record then turned up, and the lab was `damaged`. There was no receipt | Such a file is erased only while no read of the directory is due or has failed |

## Tests

`a_displaced_replacement_gets_no_other_reading_of_its_file_adopted` and `a_new_conversion_of_a_withdrawn_file_is_not_erased_while_its_record_is_unheard_of`. Both fail without their fixes.
