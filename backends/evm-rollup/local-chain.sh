# Functions for scripts that prove anvil's blocks on a local network. Source it from bash.
# Set COPPICE_EVM to use a `coppice-evm` that is already built.
source "$(dirname "${BASH_SOURCE[0]}")/../zkvm/local-network.sh"
rollup=$root/backends/evm-rollup

# `enter`, with the batcher on the PATH too, and the guest in evm.elf.
enter_rollup() {
  say "Building Coppice, the backend and the batcher, and installing anvil"
  "$root/contracts/tools/install"
  local batcher=${COPPICE_EVM:-$rollup/target/release/coppice-evm}
  [[ ${COPPICE_EVM:-} ]] || build backends/evm-rollup --bin coppice-evm
  batcher=$(realpath "$batcher")
  enter
  ln -s "$batcher" coppice-evm
  run coppice-openvm build "$rollup/guest" --out evm.elf
}

# start_chain BLOCKS TRANSACTIONS_PER_BLOCK
start_chain() {
  say '$ anvil &'
  "$root/contracts/tools/anvil" --port 0 &> anvil.log &
  wait_for $! 'Listening on' anvil.log
  ETH_RPC_URL=http://$(sed -n 's/.*Listening on //p' anvil.log)
  export ETH_RPC_URL
  run coppice-evm traffic --blocks "$1" --transactions-per-block "$2"
}

# prove_chain LEAVES: fails unless the proof ends in anvil's latest header.
prove_chain() {
  say "\$ coppice-evm batcher evm --guest evm.elf --leaves $1 --once"
  coppice-evm batcher evm --guest evm.elf --leaves "$1" --once --window 12h | with_times
}
