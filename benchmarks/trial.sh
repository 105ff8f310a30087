#!/bin/bash
# The steps of a trial on many machines; see docs/benchmarks.md. Each returns at once, and leaves its logs in FOLDER/logs.
set -euo pipefail

usage() {
    cat >&2 <<'END'
usage: trial.sh PROGRAM FOLDER STEP...
  node HOST ZONE JOIN [FLAG...]   start this machine's only node, and sample it
  nodes HOST COUNT [FLAG...]      start so many nodes with `up`, wait for the whole cluster, and sample them
  bench NAME [FLAG...]            run `bench`, or a part of it, with the time before each line
  profile NAME [SECONDS]          profile the machine with perf, and wait for that. PROGRAM needs its symbols
  stop                            end all that the steps have started
  pack FILE                       write the logs to a .tar.xz, with only the first lines of each debug event
END
    exit 2
}

(($# >= 3)) || usage
program=$1 folder=$2 step=$3 logs=$2/logs
shift 3
machines=$(dirname "$0")/machines.py
port=${FIRST_PORT:-7400}
mkdir -p "$logs"
ulimit -n "$(ulimit -Hn)"

remember() { echo $! >> "$folder/pids"; }

sample() {
    "$machines" sample "$1" "127.0.0.1:$port" >> "$logs/samples.jsonl" &
    remember
}

case $step in
node)
    "$program" node --dir "$folder/data" --name "$1" --zone "$2" --join "$3" --advertise "$1:$((port + 1))" \
        --listen "0.0.0.0:$((port + 1))" --http "0.0.0.0:$port" --trusted-network "${@:4}" >> "$folder/node.log" 2>&1 &
    remember
    sample $!
    ;;
nodes)
    "$program" up --dir "$folder/data" --host "$1" --nodes "$2" --first-port "$port" --listen-everywhere \
        --trusted-network "${@:3}" > "$logs/up.log" 2>&1 &
    remember
    until grep -qs ^ready "$logs/up.log"; do
        kill -0 $! || { cat "$logs/up.log" >&2; exit 1; }
        sleep 1
    done
    sample "$(jq -r '[.nodes[].pid] | join(",")' "$folder/data/cluster.json")"
    ;;
bench)
    "$program" bench "${@:2}" > >("$machines" stamp > "$logs/$1.log") 2>&1 &
    remember
    ;;
profile)
    perf record --quiet --all-cpus --freq 299 --output "$folder/perf.data" -- sleep "${2:-6}"
    # At full priority, the report can cost a leader with one core its place.
    for by in comm comm,symbol; do
        nice -n 19 perf report --input "$folder/perf.data" --stdio --quiet --sort $by | tr -s ' ' | cut -c -300
    done > "$logs/$1.profile"
    ;;
stop)
    xargs kill -KILL < "$folder/pids" 2> /dev/null || true
    rm "$folder/pids"
    ;;
pack)
    shopt -s nullglob
    for log in "$folder"/*.log "$folder"/data/logs/*; do
        awk '!/ DEBUG / || seen[$NF]++ < 400' "$log" > "$logs/$(basename "$log")"
    done
    tar -C "$logs" -c . | xz -2 > "$1"
    ;;
*) usage ;;
esac
