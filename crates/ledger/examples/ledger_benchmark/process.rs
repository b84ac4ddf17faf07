//! Reads the resource use of this process.

use crate::Result;

/// Returns the CPU time of every thread but the main one.
pub fn read_pool_cpu_ns() -> Result<u128> {
    let mut total = 0;
    for task in std::fs::read_dir("/proc/self/task")? {
        let path = task?.path();
        if !path.ends_with(std::process::id().to_string()) {
            let statistics = std::fs::read_to_string(path.join("schedstat")).unwrap_or_default();
            total += statistics.split(' ').next().and_then(|field| field.parse().ok()).unwrap_or(0);
        }
    }
    Ok(total)
}

pub fn read_peak_memory() -> Result<String> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let value = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap_or_default();
    Ok(format!("peak resident memory {}", value.trim()))
}
