# The checks that take too long for every change.
name: Scheduled checks

on:
  schedule:
    - cron: "17 2 * * 6"
  workflow_dispatch:

permissions:
  contents: read

env:
  RUSTUP_TOOLCHAIN: "1.95"

jobs:
  check:
    name: ${{ matrix.command }}
    strategy:
      fail-fast: false
      matrix:
        command:
          - .ci/rest 1/4
          - .ci/rest 2/4
          - .ci/rest 3/4
          - .ci/rest 4/4
          - .ci/audit 0
          - .ci/audit 1
          - .ci/audit 2
          - .ci/audit 3
          - cargo test --workspace --locked --no-fail-fast
          - scripts/plant-bugs
          - scripts/switch-off-rules
    # The promise check needs 10 cores, and the audit 8 cores and 32 GB. On GitHub's ordinary four, their verdicts on timing may fail,
    # so name a larger runner in the repository's variable LARGE_RUNNER.
    runs-on: ${{ vars.LARGE_RUNNER || 'ubuntu-24.04' }}
    container:
      image: rust:1.95-bookworm
      options: --privileged
    timeout-minutes: 360
    steps:
      - uses: actions/checkout@v4
        with:
          # The probes of upgrades build earlier commits.
          fetch-depth: 0
      - run: rustup toolchain install --profile minimal "$RUSTUP_TOOLCHAIN"
      - run: git config --global --add safe.directory "$GITHUB_WORKSPACE"
      - run: THREADS=$(nproc) ${{ matrix.command }}
      - if: failure()
        uses: actions/upload-artifact@v4
        with:
          name: logs-${{ strategy.job-index }}
          path: |
            target/probes/
            target/audit/**/*.txt
