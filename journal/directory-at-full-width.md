# The directory at full width

## The question

At full size the directory took three cores at rest, and did not survive a restart of the whole mesh. We suspect the 672 keepers, since no smaller run has over a hundred.
Does a mesh of that width with thin labs show the same, and does a cure hold there? It has 2,700 processes, and the replicas need cores of their own, so we use 16 machines of 4 cores.
