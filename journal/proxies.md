# Proxies, and links that only seem alive

An operator who followed the guide at 0.2.0 found two things. `join` and nodes ignored `HTTPS_PROXY`. And with a tunnel as the way round that, the lab stayed missing for
seven minutes after the tunnel had lost its far side, while it called itself well.

## One choice of proxy

Nodes dial with their own sockets, and clients with reqwest. Left alone, these would have two readings of the environment. The crate `proxy` has the one.

| Option | Verdict |
|---|---|
| hyper-util's `Matcher::from_env` | It prefers upper case, where curl prefers lower case. An empty variable hides a full one, and a value that it cannot read means "go directly", in silence |
| That matcher, given the values that we pick | Chosen. It still does all matching of domains and networks, and decodes the password |
| hyper-util's `Tunnel` | It reports 403, 502 and 503 alike, as "unsuccessful". The first needs the hospital's network team, and the others the mesh's administrator |
| Our own CONNECT, on httparse | Chosen, in 35 lines. reqwest takes no other connector, so a client whose connection has failed asks once more with this code, to learn why |

The matcher splits at the first `@`, and ends the host at a `/` or `#`. So `http://ada:77/x@proxy` would have had an error name the proxy `ada:77`, which is half of the password.
Such a value is refused, and never quoted.

Loopback is never proxied, as in Go and unlike curl. A curator's token goes to `127.0.0.1` in the clear, and `up` must work on a laptop that has a proxy for the internet.
Clients lost `https://` proxies, which reqwest had given them without our documents saying so. Nodes cannot have them cheaply, since they read and write the TCP socket themselves.

## Noticing a dead tunnel

Our first guess was that the leaf's pings would do. But an idle link has none: a ping only rides on a frame that leaves anyway. So silence alone means nothing.

| Option | Cost | Verdict |
|---|---|---|
| A ping each second on every link | 4,000 more round trips a second among 2,000 idle labs | Not built. Wake-ups are what those labs cost |
| A trial handshake when in doubt | A signature, and it says nothing of the old connection | Not built |
| The healing tree's rule: 30 s after the directory says "unheard" | None | Still missing after the probe's 20 s. It never fires if the directory is behind the same proxy |
| The directory's word, together with the link's own silence | No message, and no wake-up on a direct link | Chosen |

There are two cases. If the directory says that a running leaf does not hear the lab, that leaf has either dropped the link or pings it every second. So 3.5 s without a byte
before that word prove the link dead. That holds for any link, since a load balancer may be a tunnel that nobody has told us of. The word must be younger than the silence: a lab that
has just answered its last ping is silent too, and still "unheard".

If a link is known to be a tunnel, it also dies after 7 s with neither a byte nor the directory's "heard". The price is that idle tunnels are replaced for nothing while the directory is down.
A node replaces one at a time, so the other link serves. A gateway is told nothing by the directory, but it pings a stalled regional, so there silence counts only while it asks.

With the debug build, on a machine with a load of 100, in one run of `checks/probes/operating/lab_behind_a_dead_tunnel_calls_itself_well.py`:

| What loses its far side | Before | Now |
|---|---|---|
| Tunnels to both leaves | Still missing after 20 s | Searched again after 5.8 s |
| The lab's proxy, for old and new connections | Could not join | 503 and a line in the log after 10.0 s. Searched 3.6 s after the repair |
| A proxy between all other nodes | Could not start | Searched again after 7.2 s |

That first version missed a proxy which keeps both sides of its old connections open and carries nothing, while new ones work. An idle leaf believes that it hears the lab, and the directory soon says so again.
The lab had not noticed after 20 s, and would have only after a search had lacked it. But it had a sign: its connection to a replica had died. Now that ends every quiet tunnel of the node too, here after 9.3 s.
The price is that a frozen replica makes the labs behind proxies replace their idle links once.

Two cases are still slower. A tunnel that carries only the leaf's bytes is left to the 30 s rule, since it looks like an overloaded lab. And if only the tunnel to a leaf goes quiet with both sides open,
that is found after the next search or `status` has made the leaf ask. Only a ping on idle links would mend that.

## With a real proxy

We put a lab alone in a network namespace, with no route but to Tinyproxy, which allowed port 443 and wanted a password. The mesh came from `admin found` with `public_port = 443`.
Tinyproxy answers a wrong password with 401, which we had called "could not connect there". One client searched 25 times a second:

| Phase | Answers | Without the lab's hit |
|---|---|---|
| Calm, 25 s | 623 | 0 |
| The proxy is frozen for 14 s. The lab drops both links, and `/healthz` names the proxy | 338 | 338, all `partial` |
| It wakes | 248 | 2 |
| It is killed and started again | 247 | 0 |
| One leaf is frozen for 15 s, and wakes | 522 | 0 |
| No directory for 90 s, with only six searches in the last 50. Idle links were replaced seven times | 988 | 0 |

## Tried by somebody who did not write it

Labs, `join`, `admin`, `status`, `lab doctor`, `search`, `lookup` and `identify` went through Squid, with `@` and `/` in the password. No link was given up while it was idle for 110 s, or while its lab ran for only a twentieth of each second.
When a firewall dropped the far side of the leaves' tunnels, the lab was covered again after 7 s. Tinyproxy with an idle limit of 20 s cut links, which were back within about 0.1 s.
Every complete answer had the same hits. The Python package went through Squid too, obeyed `NO_PROXY`, and named a wrong password at once.
