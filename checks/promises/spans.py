"""The spans of time that the promises name, in seconds."""
FRESH, RECOVERY, VIEW, NEVER = 10, 5, 8, float("inf")
