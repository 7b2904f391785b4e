# O11, K29: After a restore, a `complete` answer has a member lab in neither list

They were found by independent testers of the operator's tools and of the known issues. They are open.

## How it shows

A lab joined after the backup. The directory is restored, and a gateway restarts on its own disk. Its answers are `complete`, and have the lab neither as covered nor as missing. That lasts 0.1 to 0.2 s if the lab is running (O11), and otherwise for as long as it is down (K29).

## Suspected cause

The wait for labs in a new era does not apply to a gateway that has just started (`search/gateway/freshness.rs`). The gateway has the lab in its file `histories`, and does not use that.

## Leads

An answer should be `partial` while `histories` has a lab that the directory lacks. `revoke-lab --forgotten` would end the wait.

## Tests

These probes in `checks/probes` are expected to fail, and their controls to pass.

- `coverage/restarted_gateway_omits_a_running_lab.py`
- `coverage/forgotten_lab_is_in_no_list.py`
