# Joining, renewing and revoking

**The problem.** A lab must join with one command and keep its key to itself, so something that can sign
has to be online. Whatever signs can also forge any node.

| Option | Why not |
|---|---|
| The lab mails a request, and the administrator mails a certificate back | Two commands at the lab, and again every year. |
| The directory's replicas sign | The authority's key would sit on three or five exposed machines. |
| The invitation holds a short-lived intermediate authority | Roles come from certificates, so it could mint a gateway. |
| **A registrar beside the authority's key** | Chosen. It is the one process with the key, and nothing else depends on its being up. |

None of the others was built. An invitation is a throw-away certificate with the role `guest`, which
may dial the registrar and nothing else. So joining uses the same mutual TLS as everything else, and
needs no second way to authenticate either side.

Four things that were easy to get wrong:

- A lab becomes a member when it joins, not when it is invited. Otherwise every answer would be partial
  for as long as the invitation lay unread.
- Host names come from the administrator's records, never from the request. A lab could otherwise ask for
  a gateway's name, and collect researchers' tokens.
- A renewed certificate keeps the number by which it is revoked. With a new one, a thief who renewed
  first would escape the revocation, and so would a connection opened under the old certificate.
- Labs must hear of revocations too. At first only gateways and aggregators did, so a lab would have gone
  on answering a revoked leaf.

**Measured** by `crates/cli/tests/operating` at c216e80, on one machine, once each, from the command's
return: a revoked token was refused after 0.5 s, a revoked node was missing after 0.2 s, a lab hung up on
a revoked leaf after 0.2 s, and a revoked lab had left the answers after 1.2 s.
