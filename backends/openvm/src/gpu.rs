//! The cards, as NVIDIA's driver shows them. It obeys `CUDA_VISIBLE_DEVICES`.

use std::ffi::{CStr, c_int};

use anyhow::{Result, ensure};
use coppice_zkvm::Gpu;

/// OpenVM's estimate of memory at which the GPU ends a segment. Each segment has a fixed cost:
/// 4 GiB make a leaf over a third slower, and 40 GiB gain nothing.
pub(crate) const SEGMENT_MEMORY_BYTES: usize = 15 << 30;
/// Such a segment, with a runner's keys and programs. A runner keeps its peak until it ends.
const JOB_MEMORY_MIB: u64 = 17 << 10;
/// OpenVM opens the card before `main`, and so also in the backend's own process.
const BACKEND_MEMORY_MIB: u64 = 1 << 10;

// SAFETY: these are the signatures in `cuda.h`, with references for the pointers to results.
#[expect(unsafe_code, reason = "OpenVM has no call that lists the cards")]
#[link(name = "cuda")]
unsafe extern "C" {
    safe fn cuInit(flags: u32) -> c_int;
    safe fn cuDeviceGetCount(count: &mut c_int) -> c_int;
    safe fn cuDeviceGet(device: &mut c_int, ordinal: c_int) -> c_int;
    safe fn cuDeviceGetUuid_v2(uuid: &mut [u8; 16], device: c_int) -> c_int;
    safe fn cuDeviceTotalMem_v2(bytes: &mut usize, device: c_int) -> c_int;
    fn cuDeviceGetName(name: *mut u8, length: c_int, device: c_int) -> c_int;
    safe fn cuDeviceGetDefaultMemPool(pool: &mut usize, device: c_int) -> c_int;
    fn cuMemPoolSetAttribute(pool: usize, attribute: c_int, value: &u64) -> c_int;
    safe fn cuDevicePrimaryCtxSetFlags_v2(device: c_int, flags: u32) -> c_int;
}

pub(crate) fn list() -> Result<Vec<Gpu>> {
    let mut count = 0;
    check(cuInit(0))?;
    check(cuDeviceGetCount(&mut count))?;
    (0..count).map(describe).collect()
}

#[expect(unsafe_code, reason = "x")]
pub(crate) fn tune() -> Result<()> {
    if std::env::var("XKEEP").is_ok() {
        let mut pool = 0;
        check(cuDeviceGetDefaultMemPool(&mut pool, 0))?;
        check(unsafe { cuMemPoolSetAttribute(pool, 4, &u64::MAX) })?;
    }
    if let Ok(mode) = std::env::var("XPIN") {
        crate::copies::MODE.store(mode.parse()?, std::sync::atomic::Ordering::Relaxed);
    }
    if let Ok(flags) = std::env::var("XSCHED") {
        check(cuDevicePrimaryCtxSetFlags_v2(0, flags.parse()?))?;
    }
    Ok(())
}

fn describe(ordinal: c_int) -> Result<Gpu> {
    let (mut device, mut uuid, mut bytes, mut name) = (0, [0; 16], 0, [0; 256]);
    check(cuDeviceGet(&mut device, ordinal))?;
    check(cuDeviceGetUuid_v2(&mut uuid, device))?;
    check(cuDeviceTotalMem_v2(&mut bytes, device))?;
    // SAFETY: the length is the buffer's.
    #[expect(unsafe_code, reason = "the driver fills a buffer")]
    check(unsafe { cuDeviceGetName(name.as_mut_ptr(), name.len() as c_int, device) })?;

    let digits = format!("{:032x}", u128::from_be_bytes(uuid));
    let groups = [0..8, 8..12, 12..16, 16..20, 20..32].map(|range| &digits[range]);
    let memory_mib = bytes as u64 >> 20;
    Ok(Gpu {
        id: format!("GPU-{}", groups.join("-")),
        name: CStr::from_bytes_until_nul(&name)?.to_string_lossy().into(),
        memory_mib,
        jobs: (memory_mib.saturating_sub(BACKEND_MEMORY_MIB) / JOB_MEMORY_MIB) as usize,
    })
}

fn check(code: c_int) -> Result<()> {
    ensure!(code == 0, "the GPU's driver fails with CUDA error {code}");
    Ok(())
}
