"""What all outside checks share. It knows the binary only as a user does, apart from member.py and own_lab.py. See ../README.md."""
