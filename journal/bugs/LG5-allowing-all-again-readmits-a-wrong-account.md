# LG5: `unbind-account --all` can lock everybody out, and its cure readmits a wrong account

Found by the tester of the fixes of logins.

## How it shows, and why

- **It takes** a new client that keeps its subjects, and the `--all` that the guide asks for.
- **What happens.** Every account is now a former owner, and is refused. `--all --allow-again` lets them in, and also a wrong account that was unbound earlier, if it has the name's address.
- **Cause.** `allows_former` is one flag for all accounts that have ever had the name.

## Tests

- [`allowing_all_again_readmits_a_wrong_account`](../../checks/probes/logins/allowing_all_again_readmits_a_wrong_account.py)
