//! Values that travel as one number, string or run of bytes.

use bytes::Bytes;
use coppice_market::{Amount, LeaseTime, OtherHotKeys, Span, Timestamp};
use coppice_proof::{
    Address, Capabilities, Depth, Digest, Epoch, Keccak, Label, MachineName, ProofId, RollupName,
    Sequence, Settings, State, SystemName, Work,
};

use super::{Malformed, Wire, macros::convert};
use crate::{NetworkId, Signature};

macro_rules! unchanged {
    ($($ours:ty),*) => {$(convert!($ours as $ours, |value| value, |wire| Ok(wire));)*};
}
unchanged!((), bool, i64, u32, u64, String, Bytes);

macro_rules! narrow {
    ($($ours:ty),*) => {$(
        convert!($ours as u32, |value| value.into(), |wire| {
            wire.try_into().map_err(|_| Malformed::new(format!("{wire} is too large")))
        });
    )*};
}
narrow!(u8, u16);

macro_rules! newtypes {
    ($wire:ty: $($ours:ident),*) => {$(
        convert!($ours as $wire, |$ours(inner)| inner.to_wire(), |wire| {
            Wire::from_wire(wire).map($ours)
        });
    )*};
}
newtypes!(u32: Epoch);
newtypes!(u64: Amount, LeaseTime, Sequence, Span, Timestamp, Work);
newtypes!(Bytes: Address, Digest, Keccak, NetworkId, ProofId, Signature, State);

macro_rules! names {
    ($($ours:ty),*) => {$(
        convert!($ours as String, |name| name.as_str().into(), |text| {
            text.parse().map_err(Malformed::new)
        });
    )*};
}
names!(Label, MachineName, RollupName, SystemName);

convert!(Depth as u32, |depth| depth.get().into(), |wire| {
    Depth::try_from(u8::from_wire(wire)?).map_err(Malformed::new)
});

convert!(Capabilities as Vec<String>, |set| set.names().map(Into::into).collect(), |names| {
    Ok(Capabilities::from_names(&names))
});

convert!(OtherHotKeys as Vec<Bytes>, |keys| Vec::<Address>::from(keys).to_wire(), |wire| {
    Vec::<Address>::from_wire(wire).map(Into::into)
});

convert!(Settings as Bytes, |settings| Bytes::copy_from_slice(settings.as_bytes()), |bytes| {
    Settings::new(&bytes).map_err(Malformed::new)
});

impl<const N: usize> Wire<Bytes> for [u8; N] {
    fn to_wire(self) -> Bytes {
        Bytes::copy_from_slice(&self)
    }

    fn from_wire(bytes: Bytes) -> Result<Self, Malformed> {
        let wrong_length = |_| Malformed::new(format!("needs {N} bytes, not {}", bytes.len()));
        bytes[..].try_into().map_err(wrong_length)
    }
}
