# A tree that heals
