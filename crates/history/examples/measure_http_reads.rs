//! Sends open-loop GET requests to one server without TLS, and prints their latency from the scheduled time.
//!
//! Usage: `measure_http_reads ADDRESS TOKEN_FILE PATHS_FILE RATE SECONDS EXPECTED_TEXT`. It cycles through the lines of
//! `PATHS_FILE`. A reply fails unless its status is 200 and its body has `EXPECTED_TEXT`.

use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

const CONNECTION_COUNT: usize = 128;

/// Returns the body's length if the reply is as expected.
fn send_request(
    connection: &mut BufReader<TcpStream>,
    request: &str,
    expected_text: &str,
) -> io::Result<Option<usize>> {
    connection.get_mut().write_all(request.as_bytes())?;
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        if connection.read_line(&mut head)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    let mut body = vec![0; length.ok_or_else(|| io::Error::other("the reply has no content-length"))?];
    connection.read_exact(&mut body)?;
    let is_expected =
        head.starts_with("HTTP/1.1 200") && str::from_utf8(&body).is_ok_and(|it| it.contains(expected_text));
    Ok(is_expected.then_some(body.len()))
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [address, token_file, paths_file, rate, seconds, expected_text] =
        &Vec::from_iter(std::env::args().skip(1))[..]
    else {
        return Err("expected ADDRESS TOKEN_FILE PATHS_FILE RATE SECONDS EXPECTED_TEXT".into());
    };
    let (token, rate, seconds) =
        (std::fs::read_to_string(token_file)?, rate.parse::<u32>()?, seconds.parse::<u32>()?);
    let format_request = |path| {
        format!("GET {path} HTTP/1.1\r\nHost: {address}\r\nAuthorization: Bearer {}\r\n\r\n", token.trim())
    };
    let requests = Vec::from_iter(std::fs::read_to_string(paths_file)?.lines().map(format_request));
    let (next_index, start) = (AtomicU32::new(0), Instant::now() + Duration::from_millis(200));
    let run_connection = || {
        let (mut connection, mut samples) = (BufReader::new(TcpStream::connect(address)?), Vec::new());
        while let index = next_index.fetch_add(1, Ordering::Relaxed)
            && index < rate * seconds
        {
            let scheduled = start + Duration::from_secs(1) * index / rate;
            std::thread::sleep(scheduled.saturating_duration_since(Instant::now()));
            let length =
                send_request(&mut connection, &requests[index as usize % requests.len()], expected_text)?;
            samples.push((scheduled.elapsed(), length));
        }
        io::Result::Ok(samples)
    };
    let mut samples = std::thread::scope(|scope| {
        let threads = Vec::from_iter((0..CONNECTION_COUNT).map(|_| scope.spawn(run_connection)));
        threads
            .into_iter()
            .map(|thread| thread.join().expect("a connection panicked"))
            .collect::<io::Result<Vec<_>>>()
    })?
    .concat();
    samples.sort();
    let lengths = Vec::from_iter(samples.iter().filter_map(|(_, length)| *length));
    let [p50, p99] = [50, 99].map(|percent| samples[samples.len() * percent / 100].0);
    println!(
        "{:.0}/s of {rate}/s, {} failed, p50 {p50:.1?}, p99 {p99:.1?}, {} bytes a reply",
        lengths.len() as f64 / start.elapsed().as_secs_f64(),
        samples.len() - lengths.len(),
        lengths.iter().sum::<usize>() / lengths.len().max(1)
    );
    Ok(())
}
