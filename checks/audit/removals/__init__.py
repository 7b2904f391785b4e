"""Removals across restores, cuts and full disks: see checks/audit/README.md."""
