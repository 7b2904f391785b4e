"""Removals across restores, cuts and full disks: see audit/README.md."""
