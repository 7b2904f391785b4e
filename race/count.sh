#!/usr/bin/env bash
# Instructions and wrong branches for a query, by function: count.sh VARIANT KIND CASE QUERIES
cd "$(dirname "$0")"; out=/tmp/cg.$1.$2.$3; cp ${RACE:-target/release/race} /tmp/race.$1.$2.$3
valgrind -q --tool=callgrind --branch-sim=yes --cache-sim=yes --LL=1048576,16,64 --dump-instr=yes --collect-atstart=no --toggle-collect='race::timed' --callgrind-out-file=$out /tmp/race.$1.$2.$3 /dev/shm/race labs=3 v=$1 turns=${5:-6} frame=512 kind=$2 $3 >/dev/null 2>&1
echo -n "$1 $2 $3: "; python3 sum.py $out $4
