# LG8: An unbinding misses a token that both the folder and the directory have lost

It is what the fix of TG7 leaves. It was found by reading, and has not been staged.

## How it shows, and why

- **It takes** a restore of both the folder and the directory to before a login, an unbinding of that name, and a restore of the directory to after the login.
- **What happens.** The token works until it expires, another account logs in, or the unbinding is repeated, as the steps of a restore ask. A row's earlier date has the same gap.
- **Cause.** Tokens are ended by their hashes, and nothing that the command reads has this one. A revocation has a record by name, and an unbinding has none that gateways obey.
