#!/usr/bin/env bash
cd "$(dirname "$0")"; export SPECTRAMESH_SIMD=avx2; R="target/release/race /dev/shm/race"
lscpu | grep -E 'Model name|^CPU family|^Model:|Thread|L3' | tr -s ' \n' ' '; echo; . ./plan$1
