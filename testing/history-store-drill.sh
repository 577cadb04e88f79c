#!/usr/bin/env bash
# Three real coordinators share one SeaweedFS bucket under load, while the store and the nodes fail.
#
#   testing/history-store-drill.sh COPPICE NEW_FOLDER [FIRST_PORT]
#
# It needs `weed`, curl and jq, 20 ports on loopback, 5 GB of disk and 20 minutes.
set -euo pipefail
coppice=$(realpath "$1") scenario=$(realpath "$(dirname "$0")/../scenarios/drills/history-store.toml")
port=${3:-7400} s3=$((${3:-7400} + 10))
mkdir "$2" "$2/store" && cd "$2"
export COPPICE_PASSWORD=coppice COPPICE_HOME=$PWD/home
trap 'kill -KILL $(jobs -p)' EXIT

start_store() {
  local flags=() next=$s3
  for service in s3 master volume filer; do
    flags+=("-$service.port=$((next++))" "-$service.port.grpc=$((next++))")
  done
  env --chdir=store weed -logtostderr server -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false \
    -master.peers=none -master.volumeSizeLimitMB=1000 -volume.max=100 -dir=. -filer.localSocket=filer.sock \
    -s3 -s3.config=identities.json -s3.port.iceberg=0 -s3.localSocket=s3.sock "${flags[@]}" &>> store.log &
  store=$!
}
start() { "$coppice" node --config "plan/node-$1/node.toml" &>> "node-$1.log" & nodes[$1]=$!; }
crash() { kill -KILL "$1" && wait "$1" 2> /dev/null || true; }
url() { echo "http://127.0.0.1:$((port + 2 * $1))"; }
status() { curl --silent --max-time 2 "$(url "$1")/v1/node"; }
await() {
  local give_up_at=$((SECONDS + 1200))
  until [[ $(status "$1" | jq "$2") == true ]]; do ((SECONDS < give_up_at)); sleep 0.5; done
}
note() {
  echo "$SECONDS s: $1"
  for node in 0 1 2; do status $node | jq --compact-output '[.repairing, .history_store]'; done
}
# A fault of the kind `kill` or `wipe`, on one node.
strike() {
  crash "${nodes[$2]}"
  local began=$EPOCHREALTIME
  [[ $1 == kill ]] || rm -r "plan/node-$2/data"
  sleep 2
  echo "$began $EPOCHREALTIME $1 $2" >> faults.txt
  start "$2"
  TIMEFORMAT="$1 of node $2: whole after %1R s"
  time await "$2" '.ready and .repairing == null'
}

printf 'access_key_id = "tester"\nsecret_access_key = "only-for-tests"\n' > credentials.toml
echo '{"identities": [{"name": "tester", "actions": ["Admin"],
  "credentials": [{"accessKey": "tester", "secretKey": "only-for-tests"}]}]}' > store/identities.json
"$coppice" drill prepare "$scenario" --out plan \
  --hosts "127.0.0.1:$port,127.0.0.1:$((port + 2)),127.0.0.1:$((port + 4))" > /dev/null
start_store
for node in 0 1 2; do
  cat >> plan/node-$node/node.toml << END

[history_store]
url = "s3://history"
local_bytes = 1_000_000_000
endpoint = "http://127.0.0.1:$s3"
credentials = "../../credentials.toml"
END
  start $node
done
"$coppice" drill share plan 0 --out 0.history --provers-per-process 50 &> share.log &
share=$!

# A node keeps the newest 250 MB, so by now the oldest history is only in the store.
await 0 '(.history_store.stored_bytes | tonumber) > 300e6'
strike kill 1
note "the store freezes"
kill -STOP $store
sleep 45
note "the store is killed"
crash $store
sleep 45
note "the store starts again"
start_store
for node in 0 1 2; do await $node '.history_store.trouble == null'; done
sleep 15
strike wipe 2
wait $share
note "the load has ended"

for node in 0 1 2; do "$coppice" audit --full --rpc-url "$(url $node)"; done
"$coppice" drill check 0.history --faults faults.txt
