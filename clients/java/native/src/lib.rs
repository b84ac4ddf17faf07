//! The native methods of `io.attestlog.Native`. Java holds handles into a table, never pointers, so a call after
//! `release` is an error and not undefined behavior. Java itself waits, in `awaitCompletions`.

// Exporting a symbol is `unsafe`, since names could collide. The JNI naming scheme rules that out.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{Arc, RwLock};

use attestlog_binding::{CompletionQueue, Session, call_function};
use jni::EnvUnowned;
use jni::errors::{Error, ThrowRuntimeExAndDefault};
use jni::objects::{JByteArray, JClass};

/// Most buffers are freed by another thread than made them, which is slow in glibc. Python keeps glibc's, which is
/// safe across `fork`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

struct Handle {
    session: Session,
    queue: CompletionQueue,
}

static HANDLES: RwLock<BTreeMap<i64, Arc<Handle>>> = RwLock::new(BTreeMap::new());
static LAST_HANDLE: AtomicI64 = AtomicI64::new(0);

fn find_handle(handle: i64) -> Result<Arc<Handle>, Error> {
    let handles = HANDLES.read().expect("no holder panics");
    handles.get(&handle).cloned().ok_or(Error::NullPtr("the native handle is released"))
}

/// Runs `respond` on a copy of `request`. An error or a panic becomes a Java exception.
fn exchange_bytes<'local>(
    mut env: EnvUnowned<'local>,
    request: JByteArray<'local>,
    respond: impl FnOnce(Vec<u8>) -> Result<Vec<u8>, Error>,
) -> JByteArray<'local> {
    env.with_env(|env| env.byte_array_from_slice(&respond(env.convert_byte_array(&request)?)?))
        .resolve::<ThrowRuntimeExAndDefault>()
}

fn run_with_handle(mut env: EnvUnowned, handle: i64, run: impl FnOnce(&Handle)) {
    env.with_env(|_| find_handle(handle).map(|handle| run(&handle))).resolve::<ThrowRuntimeExAndDefault>()
}

#[unsafe(no_mangle)]
extern "system" fn Java_io_attestlog_Native_callFunction<'local>(
    env: EnvUnowned<'local>,
    _: JClass,
    request: JByteArray<'local>,
) -> JByteArray<'local> {
    exchange_bytes(env, request, |request| Ok(call_function(&request)))
}

/// The result in the response is the handle.
#[unsafe(no_mangle)]
extern "system" fn Java_io_attestlog_Native_openSession<'local>(
    env: EnvUnowned<'local>,
    _: JClass,
    settings: JByteArray<'local>,
) -> JByteArray<'local> {
    exchange_bytes(env, settings, |settings| {
        let register_session = |(session, queue)| {
            let handle = LAST_HANDLE.fetch_add(1, Ordering::Relaxed) + 1;
            HANDLES.write().expect("no holder panics").insert(handle, Arc::new(Handle { session, queue }));
            [&[0], &handle.to_le_bytes()[..]].concat()
        };
        Ok(Session::open_with_queue(&settings).map_or_else(|response| response, register_session))
    })
}

#[unsafe(no_mangle)]
extern "system" fn Java_io_attestlog_Native_callMethod<'local>(
    env: EnvUnowned<'local>,
    _: JClass,
    handle: i64,
    request: JByteArray<'local>,
) -> JByteArray<'local> {
    exchange_bytes(env, request, |request| Ok(find_handle(handle)?.session.call_method(&request)))
}

#[unsafe(no_mangle)]
extern "system" fn Java_io_attestlog_Native_startCall<'local>(
    mut env: EnvUnowned<'local>,
    _: JClass,
    handle: i64,
    call_id: i64,
    request: JByteArray<'local>,
) {
    env.with_env(|env| -> Result<(), Error> {
        let handle = find_handle(handle)?;
        handle.session.start_call(&handle.queue, call_id.cast_unsigned(), env.convert_byte_array(&request)?);
        Ok(())
    })
    .resolve::<ThrowRuntimeExAndDefault>()
}

/// Completes the call with an empty response, which also wakes the waiting thread.
#[unsafe(no_mangle)]
extern "system" fn Java_io_attestlog_Native_cancelCall(
    env: EnvUnowned,
    _: JClass,
    handle: i64,
    call_id: i64,
) {
    run_with_handle(env, handle, |handle| {
        handle.queue.cancel_call(call_id.cast_unsigned());
        handle.queue.add_completion(call_id.cast_unsigned(), Vec::new());
    });
}

/// Returns a list of call ids with their responses.
#[unsafe(no_mangle)]
extern "system" fn Java_io_attestlog_Native_awaitCompletions<'local>(
    mut env: EnvUnowned<'local>,
    _: JClass,
    handle: i64,
) -> JByteArray<'local> {
    env.with_env(|env| env.byte_array_from_slice(&find_handle(handle)?.queue.wait_for_completions()))
        .resolve::<ThrowRuntimeExAndDefault>()
}

#[unsafe(no_mangle)]
extern "system" fn Java_io_attestlog_Native_releaseSession(env: EnvUnowned, _: JClass, handle: i64) {
    run_with_handle(env, handle, |_| drop(HANDLES.write().expect("no holder panics").remove(&handle)));
}
