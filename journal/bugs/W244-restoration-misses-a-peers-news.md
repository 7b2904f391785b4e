# W244: A restored directory got a replacement without the withdrawal of its old deposit

The lab's simulation found it, in 1 of 130,000 schedules. No release has it.

A node worked out what the directory lacked, and then waited to confirm the lab. Meanwhile a peer told it that a replacement had taken over. The list that it had made lacked that withdrawal, and the replacement now counted as finished. So the run was searched twice, until the next pass.

## Fix

The step that confirms now names the old deposit of each replacement that it publishes.
