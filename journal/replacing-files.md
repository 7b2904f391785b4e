# One way to replace a file

[W190](bugs/W190-files-go-to-a-link-or-a-stranger.md) was four faults with one cause: each caller chose its own options, and none had thought of links or of other users.

| Option | Why not, or why |
|---|---|
| Refuse every link | A lab's `policy.toml` may lie on a safer disk, and pipelines link their outputs |
| Follow every link | We read the link ourselves, so Linux's `protected_symlinks` no longer applies. The registrar's user could then plant a link in the administrator's folder, and root would overwrite its target and hand it over |
| **Follow a link of root, of the writer, or of the owner of the folder that it leads to** | Chosen. A link then gives its owner nothing that they lacked |
| The writer always owns the new file | Our first idea. But root runs `join` again on a node whose key belongs to a service's user, and that node could then not start |
| **Keep the owner, except for tokens, and for a stranger's file in a sticky folder** | Chosen. The second exception is Linux's `protected_regular` |

Following links made a new hazard: a link to `/dev/null` would have had root replace the device. So only a plain file is replaced.

A folder's sync that fails with `EINVAL` is ignored, but only if the name then has the draft's inode, since the rename can give the same error.

The directory's replicas and a lab's budgets keep drafts with fixed names (`replace_through`). A replica must find a draft again to erase the names in it. A lab's log and index write new files and replace none, so they keep their own code.
