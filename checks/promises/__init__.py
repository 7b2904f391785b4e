"""The promise check: see README.md."""
