//! The genesis file: everything that a network's coordinators must agree on before it starts.

mod bridged;
mod v1;

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
};

use coppice_backend::Pin;
use coppice_market::{
    Amount, BridgeContract, BridgeFounding, FIRST_VERSION, Genesis, Member, Proposal, Rules,
    Shapes, VERSION,
};
use coppice_proof::{Address, StandInConfig, SystemName};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use self::bridged::AllKeys;
use self::v1::GenesisV1;
use crate::{MAX_CHUNK_BYTES, MAX_RESPONSE_BYTES, NetworkId, RpcUrl};

/// The format that this program writes. The formats differ in the
/// rules under which the log begins: version 5 for format 1, version 6 for format 2, and so on.
const FORMAT: u32 = VERSION - FIRST_VERSION + 1;
/// That of release 0.3.
const LAST_FORMAT_THAT_OUTGROWS_SMALL_ERAS: u32 = 3;
/// That of release 0.3.
const LAST_FORMAT_WITHOUT_SPANS: u32 = 3;

/// Room in a message for all that is not a proof or a batch's data.
const OVERHEAD_BYTES: usize = 64 << 10;
const _: () = assert!(Rules::MOST_BATCH_BYTES as usize + OVERHEAD_BYTES <= MAX_RESPONSE_BYTES);

/// A network's founding document.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "AllKeys", into = "AllKeys")]
pub struct GenesisFile {
    /// The file's format, which says under which rules the log begins. It is no part of the id.
    pub version: u32,
    /// What people call the network. It also sets apart two that are otherwise alike.
    pub name: String,
    /// What the faucet tops an account's balance up to, if there is a faucet.
    pub faucet: Option<Amount>,
    /// The founding coordinators.
    pub coordinators: Vec<Member>,
    /// The rules as the file states them. The market starts with [`GenesisFile::first_rules`].
    pub rules: Rules,
    /// The stand-in proof system's constants.
    pub stand_in: StandInConfig,
    /// Opening balances.
    pub balances: BTreeMap<Address, Amount>,
    /// The proof systems besides the stand-in, each of which is a separate program.
    pub backends: BTreeMap<SystemName, Pin>,
    /// How many coordinators may be on an old or empty disk at once, if fewer than any minority.
    /// For each one fewer, a network whose machines have rebooted resumes without one more member.
    /// If more disks than this are old, acknowledged writes may be lost.
    pub old_disks: Option<u8>,
    /// The contract whose tokens are the network's money.
    pub bridge: Option<BridgeContract>,
}

/// Why a genesis file cannot be used.
#[derive(Debug, thiserror::Error)]
pub enum GenesisFileError {
    /// The file cannot be read.
    #[error("cannot read the genesis file {0}: {1}; check the path, or copy it from a coordinator")]
    Io(PathBuf, io::Error),
    /// Its contents are wrong, in the way described.
    #[error("bad genesis file: {0}")]
    Invalid(String),
}

impl GenesisFile {
    /// The highest `max_batch_bytes`. A job's inputs may be a whole batch, in one response.
    pub const MOST_BATCH_BYTES: u64 = Rules::MOST_BATCH_BYTES;
    /// The highest `max_proof_bytes`. A merge's inputs are two proofs, in one response.
    pub const MOST_PROOF_BYTES: u64 = Rules::MOST_PROOF_BYTES;

    /// A network with the default rules, no money and no faucet.
    pub fn new(name: impl Into<String>, coordinators: Vec<Member>) -> Self {
        Self {
            version: FORMAT,
            name: name.into(),
            faucet: None,
            coordinators,
            rules: Rules::default(),
            stand_in: StandInConfig::default(),
            balances: BTreeMap::new(),
            backends: BTreeMap::new(),
            old_disks: None,
            bridge: None,
        }
    }

    /// Reads and validates a file.
    pub fn load(path: &Path) -> Result<Self, GenesisFileError> {
        let text = fs::read_to_string(path);
        let text = text.map_err(|error| GenesisFileError::Io(path.into(), error))?;
        Self::from_toml(&text).map_err(|error| match error {
            GenesisFileError::Invalid(flaw) => GenesisFileError::Invalid(format!(
                "{}: {flaw}\nIf the network is running, copy the file from a coordinator",
                path.display()
            )),
            other => other,
        })
    }

    /// Parses and validates a file's text.
    pub fn from_toml(text: &str) -> Result<Self, GenesisFileError> {
        /// A later version may have any other fields, so this one is read first.
        #[derive(Deserialize)]
        struct Versioned {
            version: u32,
            bridge: Option<IgnoredAny>,
        }
        let Versioned { version, bridge } = toml::from_str(text).map_err(invalid)?;
        check_version(version)?;
        // An error among flattened keys names no line.
        let file: Self = match bridge {
            Some(_) => toml::from_str(text).map_err(invalid)?,
            None => toml::from_str::<GenesisV1>(text).map_err(invalid)?.into(),
        };
        file.validate().map(|()| file)
    }

    /// The file's text. Addresses have their checksums, so that a slip in editing one is refused.
    pub fn to_toml(&self) -> String {
        let with_checksum = |line: &str| {
            let word = ["address = \"", "token = \""]
                .iter()
                .find_map(|key| line.strip_prefix(key))
                .unwrap_or(line)
                .split(['"', ' '])
                .next();
            match word.and_then(|word| word.parse::<Address>().ok()) {
                Some(address) => line.replacen(&format!("{address:x}"), &address.to_string(), 1),
                None => line.into(),
            }
        };
        let text = toml::to_string(self).expect("every field has a TOML form");
        // A line of a multi-line string is part of a value, which must not change.
        if text.contains("\"\"\"") || text.contains("'''") {
            return text;
        }
        text.split_inclusive('\n').map(with_checksum).collect()
    }

    /// The text that the API serves, with addresses in lower case as in all its other answers.
    pub(crate) fn to_served_toml(&self) -> String {
        toml::to_string(&self.keys_for_clients()).expect("every field has a TOML form")
    }

    fn keys_for_clients(&self) -> AllKeys {
        AllKeys { frozen: GenesisV1::for_clients(self), bridge: self.bridge }
    }

    /// Checks that a network could start from this.
    pub fn validate(&self) -> Result<(), GenesisFileError> {
        check_version(self.version)?;
        Member::check_list(&self.coordinators).map_err(invalid)?;
        if self.backends.keys().any(|name| name.is_stand_in()) {
            return Err(invalid("the stand-in is built in; give that backend another name"));
        }
        self.rules.check_message_sizes().map_err(invalid)?;
        self.market().validate().map_err(invalid)
    }

    /// Whether the log began under rules by which a lease can be made good.
    pub fn has_always_made_good(&self) -> bool {
        self.version.saturating_add(FIRST_VERSION - 1) >= Rules::FIRST_VERSION_TO_MAKE_GOOD
    }

    /// Whether the network began with this coordinator, which may since have left.
    pub fn is_founder(&self, address: Address) -> bool {
        self.coordinators.iter().any(|founder| founder.address == address)
    }

    /// The network's id. It hashes the values, so comments and layout do not change it.
    pub fn id(&self) -> NetworkId {
        NetworkId(self.keys_for_clients().digest())
    }

    /// The version of the rules that is in force once `agreed` is. A proposal alone does not say,
    /// since the founders' has [`FIRST_VERSION`] on every network.
    pub fn rules_version(&self, agreed: &Proposal) -> u32 {
        agreed.version.max(self.version.saturating_add(FIRST_VERSION - 1))
    }

    /// The sets of members that this network may change to.
    pub fn shapes(&self) -> Shapes {
        let may_outgrow_small_era = self.version <= LAST_FORMAT_THAT_OUTGROWS_SMALL_ERAS;
        Shapes { old_disks: self.old_disks, may_outgrow_small_era }
    }

    /// The market's rules until the first amendment. A network that began under release 0.3 or earlier has
    /// no spans and a fixed price until then.
    pub fn first_rules(&self) -> Rules {
        let rules = self.rules.clone();
        match self.version > LAST_FORMAT_WITHOUT_SPANS {
            true => rules,
            false => Rules { max_span_height: 0, price_ceiling: Rules::FIXED_PRICE, ..rules },
        }
    }

    /// The state in which the market starts.
    pub fn market(&self) -> Genesis {
        let systems = self.systems();
        Genesis {
            rules: self.first_rules(),
            coordinators: self.coordinators.clone(),
            systems: systems.names().collect(),
            span_systems: systems
                .iter()
                .filter(|it| it.seal_bytes() == 0)
                .map(|it| it.name())
                .collect(),
            balances: self.balances.clone(),
            faucet: self.faucet,
            bridge: self.bridge.map(|contract| BridgeFounding { network: self.id().0, contract }),
        }
    }

    /// Where clients reach the founders, each with its address so that no authority is needed.
    pub fn urls(&self) -> Vec<String> {
        self.coordinators.iter().map(|member| RpcUrl::of(member).to_string()).collect()
    }
}

impl From<GenesisFile> for AllKeys {
    fn from(file: GenesisFile) -> Self {
        Self { bridge: file.bridge, frozen: file.into() }
    }
}

impl From<AllKeys> for GenesisFile {
    fn from(AllKeys { frozen, bridge }: AllKeys) -> Self {
        Self { bridge, ..frozen.into() }
    }
}

/// The largest message that a server needs to accept, under this `max_proof_bytes`.
pub fn max_request_bytes(max_proof_bytes: u64) -> usize {
    MAX_CHUNK_BYTES.max(max_proof_bytes as usize) + OVERHEAD_BYTES
}

fn check_version(version: u32) -> Result<(), GenesisFileError> {
    let advice = format!(
        "this program reads only `version = 1` to `version = {FORMAT}`; run one that reads {version}"
    );
    if (1..=FORMAT).contains(&version) { Ok(()) } else { Err(invalid(advice)) }
}

fn invalid(reason: impl ToString) -> GenesisFileError {
    GenesisFileError::Invalid(reason.to_string())
}
