//! Copies between the host and the GPU, which `build-cuda` has the linker send here.
#![expect(unsafe_code, reason = "it stands in for a call of CUDA's runtime")]

use std::ffi::c_int;
use std::ptr;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU8, Ordering};

/// x
pub static MODE: AtomicU8 = AtomicU8::new(0);

const TO_GPU: c_int = 1;
const TO_HOST: c_int = 2;
/// The driver puts a shorter copy to the GPU in the stream itself, and does not wait.
const INLINE_BYTES: usize = 64 << 10;
const BUFFER_BYTES: usize = 8 << 20;

/// The addresses of pinned buffers that no copy is using.
static BUFFERS: Mutex<Vec<usize>> = Mutex::new(Vec::new());

unsafe extern "C" {
    fn __real_cudaMemcpyAsync(to: *mut u8, from: *const u8, bytes: usize, kind: c_int, stream: usize) -> c_int;
    fn cudaStreamSynchronize(stream: usize) -> c_int;
    fn cudaMallocHost(buffer: &mut usize, bytes: usize) -> c_int;
}

/// # Safety
/// That of `cudaMemcpyAsync`.
#[unsafe(no_mangle)]
unsafe extern "C" fn __wrap_cudaMemcpyAsync(to: *mut u8, from: *const u8, bytes: usize, kind: c_int, stream: usize) -> c_int {
    let is_slow = kind == TO_HOST || kind == TO_GPU && bytes > INLINE_BYTES;
    // SAFETY: the caller's.
    unsafe {
        match MODE.load(Ordering::Relaxed) {
            1 if is_slow => match cudaStreamSynchronize(stream) {
                0 => __real_cudaMemcpyAsync(to, from, bytes, kind, stream),
                error => error,
            },
            2 if is_slow => staged(to, from, bytes, kind, stream).err().unwrap_or(0),
            _ => __real_cudaMemcpyAsync(to, from, bytes, kind, stream),
        }
    }
}

unsafe fn staged(to: *mut u8, from: *const u8, bytes: usize, kind: c_int, stream: usize) -> Result<(), c_int> {
    let check = |code| if code == 0 { Ok(()) } else { Err(code) };
    let buffers = || BUFFERS.lock().expect("nothing panics under this lock");
    let mut address = buffers().pop().unwrap_or(0);
    // SAFETY: each part lies within both of the caller's ranges and the buffer, which is this copy's alone.
    unsafe {
        if address == 0 {
            check(cudaMallocHost(&mut address, BUFFER_BYTES))?;
        }
        let buffer = address as *mut u8;
        for at in (0..bytes).step_by(BUFFER_BYTES) {
            let (to, from, bytes) = (to.wrapping_add(at), from.wrapping_add(at), BUFFER_BYTES.min(bytes - at));
            if kind == TO_GPU {
                ptr::copy_nonoverlapping(from, buffer, bytes);
                check(__real_cudaMemcpyAsync(to, buffer, bytes, kind, stream))?;
                check(cudaStreamSynchronize(stream))?;
            } else {
                check(__real_cudaMemcpyAsync(buffer, from, bytes, kind, stream))?;
                check(cudaStreamSynchronize(stream))?;
                ptr::copy_nonoverlapping(buffer, to, bytes);
            }
        }
    }
    buffers().push(address);
    Ok(())
}
