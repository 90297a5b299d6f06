#!/bin/bash
# three-seeds.sh OUT [SEED SEED SEED]: three histories side by side, which between them have all 24 faults. Run it as root from a built checkout, on six cores.
# It draws fresh seeds unless it is given some. It exits with 1 if a rule was broken, and with 2 if a set-up failed.
here=$(dirname "$(realpath "$0")") out=${1:?a folder for the histories}
mkdir -p "$out"
seeds=("${2:-$((SRANDOM % 10000000))}" "${3:-$((SRANDOM % 10000000))}" "${4:-$((SRANDOM % 10000000))}")
plays=("--faults=kill,power,cut,old,stall,late,owners,blackout"
       "--faults=empty,full,pause,squeeze,deaf,suspend,wave,exodus"
       "--faults=starve,dead,thin,move,rush,step,loss,all --bits=4")
for i in 0 1 2; do
    s=${seeds[i]}
    echo "seed $s: ${plays[i]}"
    setsid -w python3 -B "$here/load4.py" --seed="$s" --nodes=36 --liars=20 ${plays[i]} --out="$out/$s.jsonl" --logs="$out/$s.logs" >"$out/$s.txt" 2>&1 </dev/null &
    pids[i]=$!
done
trap 'kill "${pids[@]}"; wait; exit 2' INT TERM
worst=0
for i in 0 1 2; do
    wait "${pids[i]}"
    code=$?
    ((code > worst)) && worst=$code
    echo "seed ${seeds[i]}: $(tail -n 1 "$out/${seeds[i]}.txt")"
done
for s in "${seeds[@]}"; do python3 -B "$here/sort.py" "$out/$s.jsonl"; done
echo "took $SECONDS s"
exit $worst
