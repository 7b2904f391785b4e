#!/usr/bin/env bash
# Builds one program with every copy of the index in variants/. `new` is this tree's own.
set -e; cd "$(dirname "$0")"
mkdir -p variants/new; rm -rf variants/new/src; cp -rp ../crates/index/src variants/new/
names=$(ls variants)
{ printf '[workspace]\n[package]\nname="race"\nversion="0.0.0"\nedition="2024"\n[profile.release]\npanic="abort"\ndebug="line-tables-only"\n[dependencies]\nlibc="0.2"\nrayon="1"\nserde={version="1",features=["derive"]}\nserde_json="1"\n'
  for c in spectra generator; do echo "$c={package=\"spectramesh-$c\",path=\"../crates/$c\"}"; done
  for n in $names; do echo "$n={path=\"variants/$n\"}"; done; } > Cargo.toml
for n in $names; do
  { printf '[package]\nname="%s"\nversion="0.0.0"\nedition="2024"\n[dependencies]\n' $n
    grep -E '^(bytemuck|crc32fast|libc|memmap2|rustix) ' ../crates/index/Cargo.toml
    grep -E '^(rand|smallvec|thiserror|tracing) ' ../Cargo.toml
    echo 'spectra={package="spectramesh-spectra",path="../../../crates/spectra"}'; } > variants/$n/Cargo.toml
  touch -r build.sh variants/$n/Cargo.toml
done
list=$(for n in $names; do printf '%s: %s, %s; ' $n "\"$(cat variants/$n/FORMAT 2>/dev/null || cat FORMAT)\"" "[$(grep -q 'pub bars' variants/$n/src/index_query.rs && echo 'bars')]"; done)
[ "$(cat src/list.rs 2>/dev/null)" = "variants! { $list }" ] || echo "variants! { $list }" > src/list.rs
[ -e Cargo.lock ] || cp ../Cargo.lock .
RUSTFLAGS="-C symbol-mangling-version=v0 -A warnings" cargo ${1:-build} -q --release
