"""The checks from outside: they start real processes, and share no code with them. See README.md."""
