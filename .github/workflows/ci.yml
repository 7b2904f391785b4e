name: CI

on:
  push:
    branches: [main]
    tags: ["v*"]
  pull_request:

permissions:
  contents: read

env:
  # The oldest Rust that builds this, as `rust-version` in Cargo.toml states.
  RUSTUP_TOOLCHAIN: "1.95"

jobs:
  test:
    runs-on: ubuntu-24.04
    # Debian has Chromium as an ordinary package, and its C library is the oldest that we build for.
    container:
      image: rust:1.95-bookworm
      # The probes make namespaces, firewall rules and a small file system.
      options: --privileged
    # These four cores get the jobs that take a quarter of an hour on 32. Those that need real spectra are left out, and the run says so.
    timeout-minutes: 300
    steps:
      - uses: actions/checkout@v4
      - run: rustup toolchain install --profile minimal --component clippy,rustfmt "$RUSTUP_TOOLCHAIN"
      # The linters ask Git for the files, and the checkout belongs to another user.
      - run: git config --global --add safe.directory "$GITHUB_WORKSPACE"
      - run: bash .ci/run
      - if: failure()
        uses: actions/upload-artifact@v4
        with:
          name: logs
          path: target/probes/
      # This check needs the advisory database, so it is not in `.ci/run`.
      - run: bash .ci/deny advisories
      # `.ci/run` has built only for this machine's C library.
      - if: startsWith(github.ref, 'refs/tags/v')
        run: scripts/build-wheels
      - uses: actions/upload-artifact@v4
        with:
          name: wheels
          path: target/wheels/

  release:
    if: startsWith(github.ref, 'refs/tags/v')
    needs: test
    runs-on: ubuntu-24.04
    permissions:
      contents: write
    steps:
      - uses: actions/download-artifact@v4
        with:
          name: wheels
      - run: unzip -o -j ./*manylinux*.whl '*/scripts/spectramesh' && mv spectramesh spectramesh-linux-x86_64
      - run: gh release create "$GITHUB_REF_NAME" --repo "$GITHUB_REPOSITORY" --generate-notes ./*.whl spectramesh-linux-x86_64
        env:
          GH_TOKEN: ${{ github.token }}
