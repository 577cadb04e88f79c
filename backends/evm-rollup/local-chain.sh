# Functions for scripts that prove anvil's blocks on a local network. Source it from bash.
# Set COPPICE_EVM to use a `coppice-evm` that is already built, and COPPICE_EVM_GUEST for the guest.
source "$(dirname "${BASH_SOURCE[0]}")/../zkvm/local-network.sh"
rollup=$root/backends/evm-rollup

# `enter`, with the batcher on the PATH too, and the guest in evm.elf.
enter_rollup() {
  say "Building Coppice, the backend and the batcher, and installing anvil"
  "$root/contracts/tools/install"
  local batcher=${COPPICE_EVM:-$rollup/target/release/coppice-evm}
  [[ ${COPPICE_EVM:-} ]] || build backends/evm-rollup --bin coppice-evm
  batcher=$(realpath "$batcher")
  local guest=${COPPICE_EVM_GUEST:+$(realpath "$COPPICE_EVM_GUEST")}
  enter
  ln -s "$batcher" coppice-evm
  if [[ $guest ]]; then cp "$guest" evm.elf; else run coppice-openvm build "$rollup/guest" --out evm.elf; fi
}

# start_anvil NAME [ARGUMENTS]: sets $url. Its log is NAME.log.
start_anvil() {
  say "\$ anvil${2:+ ${*:2}} &"
  "$root/contracts/tools/anvil" --port 0 "${@:2}" &> "$1.log" &
  wait_for $! 'Listening on' "$1.log"
  url=http://$(sed -n 's/.*Listening on //p' "$1.log")
}

# start_chain BLOCKS TRANSACTIONS_PER_BLOCK
start_chain() {
  start_anvil anvil
  export ETH_RPC_URL=$url
  run coppice-evm traffic --blocks "$1" --transactions-per-block "$2"
}

# prove_chain LEAVES: fails unless the proof ends in anvil's latest header.
prove_chain() {
  say "\$ coppice-evm batcher evm --guest evm.elf --leaves $1 --once"
  coppice-evm batcher evm --guest evm.elf --leaves "$1" --once --window 12h | with_times
}

# settle_chain WRAP: wraps the proofs with that `coppice-wrap`, and settles them on a second anvil.
# It fails unless the contract's state is the hash of the first anvil's latest block.
settle_chain() {
  ln -s "$1" coppice-wrap
  run coppice-wrap test-parameters parameters
  say '$ coppice-wrap wrap --parameters parameters --verifier Verifier.sol' evm-*.proof
  coppice-wrap wrap --parameters parameters --verifier Verifier.sol evm-*.proof 2>&1 | with_times
  rm -r parameters
  run node "$rollup/tools/compile.js" Verifier.sol

  start_anvil settlement --block-time 0.2 --slots-in-an-epoch 1
  export COPPICE_ETHEREUM_URL=$url
  ask "$url" anvil_setBalance "\"$(coppice wallet address)\", \"0xde0b6b3a7640000\"" > /dev/null
  say '$ coppice-evm deploy --verifier Verifier.hex evm-0.batch'
  local contract settled header
  contract=$(coppice-evm deploy --verifier Verifier.hex evm-0.batch)
  say "\$ coppice-evm settle --contract $contract" evm-*.batch
  settled=$(coppice-evm settle --contract "$contract" evm-*.batch)

  header=$(ask "$ETH_RPC_URL" eth_getBlockByNumber '"latest", false')
  say "The second anvil has settled the block hash $settled."
  [[ $header == *"\"hash\":\"$settled\""* && $header =~ \"stateRoot\":\"([^\"]*) ]]
  stamp "That is the first anvil's latest block, whose state root is ${BASH_REMATCH[1]}."
}

# ask URL METHOD PARAMETERS: prints a node's answer.
ask() {
  node -e 'const [url, method, params] = process.argv.slice(1);
    const body = `{"jsonrpc": "2.0", "id": 1, "method": "${method}", "params": [${params}]}`;
    fetch(url, { method: "POST", headers: { "content-type": "application/json" }, body })
      .then((it) => it.text()).then(console.log)' "$@"
}
