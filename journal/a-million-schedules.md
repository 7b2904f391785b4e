# Schedules of replacements that send the real request

## The problem

The simulation's curators chose a replacement's digest and link themselves, and asked the machine only to commit it. So its schedules never ran the code that recognises, compares and judges an upload, which is what the curators' API calls.

They now send that one request (`simulation/run_uploads.rs`), and the model learns the digest when the machine stages a file. They also undo replacements, which the old ones never did. A new plan makes disks fail just as the directory goes back.

## The cost

A schedule takes 15 ms of a busy core when it is optimised, and 18 ms in the dev profile. So a million take about four hours of one core. No function has over 7% of that, so we did not try to make it cheaper.

## What they found

| Schedules | Found |
|---|---|
| The first 60,000, before they sent that request | [W242](bugs/W242-abandoned-disks-revive-a-run.md), and two faults in the drafts of [W240's fix](only-a-whole-replacement-takes-over.md) |
| The next 30,000 | The second half of W242, and two causes of [W131](bugs/W131-rare-schedules-do-not-recover.md). The simulated operator also adopted copies that the curators' API asks about |
| The next 130,000 | [W243](bugs/W243-withdrawal-misses-a-keeping.md), [W244](bugs/W244-restoration-misses-a-peers-news.md), [W245](bugs/W245-full-disk-and-restore-lose-a-context.md), [W246](bugs/W246-reading-replaces-its-own-successor.md), and two more causes of W131 |
| The next 70,000 | Two runs that were doubled by an adoption (W246), and what is still open of W131 |
| The next 100,000 | [W247](bugs/W247-rare-schedules-give-wrong-answers.md), which had four causes |
