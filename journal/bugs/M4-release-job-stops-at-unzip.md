# M4: The job `release` fails for every tag

It was found by an independent tester of outside formats and services. It is open.

## How it shows

`unzip` asks whether to replace the file `spectramesh`, finds no terminal, and exits with 1. That was shown with the job's own steps, and not on GitHub.

## Suspected cause

Since dc0cc4b1, `scripts/build-wheels` puts the command beside the wheel, and the job unzips another of that name.

## Leads

Once it runs, the job will release what `.ci/wheel` builds, which is not the binary for glibc 2.28 that CONTRIBUTING.md describes.

## Tests

`checks/probes/operating/release_job_stops_at_unzip.py` is expected to fail, and its control to pass.
