# Metrics and alerts

## The problem

Our own writer of 60 lines had no labels. No metric measured the wait or counted partial answers. Labs have no open port, so a remote Prometheus saw only how many were up.

## The library

| Option | For | Against |
|---|---|---|
| `prometheus-client` 0.26 | Prometheus's own. It writes the same text format as before, and has constant metrics | |
| `prometheus` 0.14 | Widely used | Each gauge is a shared atomic with a descriptor, which suits a registry that lasts |
| `metrics` with its exporter | Macros at the place of the event | A global recorder, a look-up at each event, and upkeep in each of 2,000 processes |

We took the first, and built only that. A registry is made for each scrape from the counts that nodes keep anyway, so an unscraped node does nothing and holds nothing. Only a gateway's histogram lasts.
`batches_refused_total` got no label, since a program that reads the page by lines would break. The reasons are in a new `refusals_total`.
Every reason is there from the start with 0, since `rate` does not see the first rise of a new series.

## Labs without a port

| Option | Why not |
|---|---|
| Names of labs on each gateway's open page | The privacy page gives names and their state only to members |
| The same behind a researcher's token | That token can search. A gateway knows no cause, and ten gateways repeat 2,000 series |
| Each replica exports those who check in there | A lab's series would wander between five targets, and PromQL would have to repeat the diagnosis |
| Labs push their whole pages, or a tunnel scrapes them | 2,000 labs could each invent series. A hospital has to allow a second way out |
| **`admin metrics`: what `status` knows, as one target** | Chosen. It is one more process, and it holds the administrator's certificate |

A lab sends four figures with each check-in. Its cause is mapped to a fixed list, and its release counts only if it is three small numbers.

## What it costs

300 labs of 200 spectra on a busy Zen 5, one run of 20 s each, in ms of CPU a second, summed over the processes of each kind.

| | Labs | Aggregators | Gateways | Replicas | `admin metrics` |
|---|---|---|---|---|---|
| Idle, before this work | 77.8 | 10.3 | 11.6 | 74.3 | |
| Idle, with vitals | 77.6 | 10.0 | 11.1 | 71.2 | |
| Idle, and scraped each second | 148.0 | 51.5 | 13.2 | 70.8 | 15.8 |

The first two ran side by side. Their builds differ in other work too, so this bounds the cost of vitals and does not isolate it.
A scrape costs 130 ms in all, nearly all of it for the roll call. At the shipped 30 s that is 0.4% of one core, and would be about 3% among 2,000 labs, which we did not run.
The page had 2,139 series in 156 KB, and came in 0.14 s, or 0.25 s under load. What a gateway spends on counting one batch, a lock and a histogram's bucket, was not timed.

Then eight clients searched without a pause, at about 55 batches a second. Ten scrapes made no answer partial, and found nothing. One lab was frozen, one killed and one stopped.
All of the next 30 scrapes named those three and no other. The frozen one read `slow` seven times, and then `frozen`. The clients counted 1,672 answers without it, and the gateway as many with a `stalled` lab.

## The alerts

`LabMissing` has no `cause` label, since a frozen lab reads `slow` for its first seconds, and a changed label would start the delay again. Its summary looks the cause up.
There is no alert on the wait: the histogram mixes deadlines of one second and of a minute. `AnswersLackSlowLabs` fires on what slowness costs instead.
There is none on partial answers as such, since one dead lab among 2,000 makes nearly all of them partial.

The probe runs the shipped rules with five seconds for each minute, and `promtool test rules` runs them with their real delays. `promtool` found that `group_left (` took our denominator for a list of labels.
No build of Grafana was to be had, so **the dashboard has never been drawn**. Each of its queries has returned data from a real Prometheus.
