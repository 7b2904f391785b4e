# M4: The job `release` failed for every tag

It was found by an independent tester of outside formats and services.

## How it shows

`unzip` asks whether to replace the file `spectramesh`, finds no terminal, and exits with 1. That was shown with the job's own steps, and not on GitHub.

## Cause

Since dc0cc4b1, `scripts/build-wheels` puts the command beside the wheel, and the job unzips another of that name.

## Fix

`unzip` replaces the file. The job would then have released what `.ci/wheel` builds, which needs the build machine's C library. So a tag now runs `scripts/build-wheels` first, which costs one more build.

## Tests

The probe `operating/release_job_stops_at_unzip.py` runs the steps of `release`. Neither job was run on GitHub.
