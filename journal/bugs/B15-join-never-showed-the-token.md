# B15: `join` could end without ever showing the curators' token

Found by the testers of 8bd944f.

## How it showed

`join` was killed at random and run again. In 3 tries of 59, neither run showed the token.

## Cause

The configuration, with the token's hash, was written before the token was printed. A second run found the configuration, and had nothing to show.

## Fix

The token is written to `unshown.token` before the configuration, and that file is removed once the token has been printed. A run that finds it shows the token.

## Tests

`a_join_that_ends_before_it_shows_the_token_shows_it_the_next_time` in `operating/joining.rs`.

## Cost

Between an interruption and the next run, the token lies beside the node's key, where only its owner can read it.

## Review

`join` was killed 32 times within 3 ms of writing the token or the configuration. Each second run showed the token, and removed its copy.
