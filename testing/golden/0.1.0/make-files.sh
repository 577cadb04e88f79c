#!/bin/bash
# Made the files beside it. Run it in an empty folder, with release 0.1.0 as `coppice` in PATH.
# It uses the twelve ports from its argument on, and leaves its results in out/.
set -eu
trap 'kill $(jobs -p); wait' EXIT
export COPPICE_PASSWORD=golden COPPICE_HOME=$PWD/home
coppice coordinator init north --host 127.0.0.1 --port "$1" --peer-port $(($1 + 10)) > north.card
coppice genesis new --name golden --faucet 100000000 --coordinator "$(cat north.card)" \
  --fund 0x2c7536e3605d9c16a7a3d7b1898e529396a65c23=7 --out north/genesis.toml
id=$(coppice genesis show north/genesis.toml | sed -n 's/^# Network //p')
coppice genesis found --config north/node.toml --network "$id"
coppice node --config north/node.toml 2> north/log &
export COPPICE_RPC_URL=$(sed -E 's|(.*),(.*),.*|https://\1@\2|' north.card)
coppice status --wait

coppice coordinator init east --join --host 127.0.0.1 --port $(($1 + 1)) --peer-port $(($1 + 11)) > east.card
coppice node --config east/node.toml 2> east/log &
coppice coordinator add "$(cat east.card)" --keystore north/key.json --wait

coppice wallet new
coppice prover init --slots 2 --machine golden
coppice prover run 2> prover.log &
coppice rollup register heron --depth 2 --leaf-work 100ms --merge-work 100ms
seq 20 > transactions.txt
coppice batch submit --wait transactions.txt
sleep 15 # for a snapshot

mkdir out
curl -sSf "http://127.0.0.1:$1/v1/network" > out/network.json
cp north/{genesis.toml,anchor.toml,node.toml,key.json} north/data/{certificate.pem,log/format-1/snapshot} out/
cmp home/anchors/*/*.toml out/anchor.toml # A client's note is the same text.
cp north/data/blobs/000000000000.segment out/segment
cp heron-0.proof out/final-proof
sed "s|$COPPICE_HOME/||" home/prover.toml > out/prover.toml
sed -E 's/^#([a-z_0-9"x.]+ = |\[)/\1/' north/node.toml > out/node-in-full.toml
