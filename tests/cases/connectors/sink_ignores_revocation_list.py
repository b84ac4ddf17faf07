"""The sink must honor or refuse libpq's default revocation list, and its minimum TLS version.

The server has a revoked certificate and at most TLS 1.2. One run has `~/.postgresql/root.crl`, and another has
`PGSSLMINPROTOCOLVERSION=TLSv1.3`. `psql` refuses both. With `--control`, neither is set, and both programs connect.
"""

import glob
import os
import shutil
import subprocess
import tempfile
from pathlib import Path

from case_support import BASE_PORT, IS_CONTROL, run_case
from connectors_support import run_command, start_cluster, submit_transfer

REQUIREMENTS = ["postgres", "openssl"]
PORT = BASE_PORT + 90
DATABASE_URL = f"postgresql://postgres@127.0.0.1:{PORT}/postgres?sslmode=verify-full"
CERTIFICATE_SCRIPT = """
key='-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes'
openssl req -x509 $key -keyout root.key -out root.crt -subj /CN=authority
openssl req $key -keyout data/server.key -subj /CN=127.0.0.1 -addext subjectAltName=IP:127.0.0.1 |
  openssl x509 -req -CA root.crt -CAkey root.key -copy_extensions copy -out data/server.crt
printf '[ca]\ndefault_ca=root\n[root]\ndatabase=index\ndefault_md=sha256\ndefault_crl_days=1\n' > ca.conf
touch index
openssl ca -config ca.conf -cert root.crt -keyfile root.key -revoke data/server.crt
openssl ca -config ca.conf -cert root.crt -keyfile root.key -gencrl -out root.crl
"""


def find_program(name):
    return max(glob.glob(f"/usr/lib/postgresql/*/bin/{name}"))


def run_as_postgres(directory, *command, check=True):
    prefix = ["runuser", "-u", "postgres", "--"] if os.geteuid() == 0 else []
    subprocess.run([*prefix, *command], cwd=directory, check=check, capture_output=True, timeout=60)


def compare_with_psql(directory, name, file_names, variables):
    """Returns a fault if the sink connects with settings with which `psql` does not."""
    settings_path = Path(name, ".postgresql").absolute()
    settings_path.mkdir(parents=True)
    for file_name in ["root.crt", *([] if IS_CONTROL else file_names)]:
        shutil.copy(Path(directory, file_name), settings_path)
    prefix = ["env", f"HOME={settings_path.parent}", *([] if IS_CONTROL else variables)]
    psql = subprocess.run([*prefix, find_program("psql"), DATABASE_URL, "-cSELECT"], capture_output=True, text=True)
    if (psql.returncode == 0) != IS_CONTROL:
        raise RuntimeError(f"psql exited with status {psql.returncode}: {psql.stderr}")
    sink = run_command("sink", "--once", f"--database={DATABASE_URL}", prefix=prefix, check=IS_CONTROL)
    if IS_CONTROL or sink.returncode != 0:
        return []
    return [f"{name}: the sink copied the log, and psql says {psql.stderr.splitlines()[0].split('failed: ')[-1]!r}"]


def find_faults():
    with start_cluster(), tempfile.TemporaryDirectory() as directory:
        if os.geteuid() == 0:
            shutil.chown(directory, "postgres")
        submit_transfer(1)
        run_as_postgres(directory, find_program("initdb"), "-Atrust", "-Upostgres", "-N", "data")
        run_as_postgres(directory, "sh", "-ec", CERTIFICATE_SCRIPT)
        options = f"-p {PORT} -h 127.0.0.1 -c unix_socket_directories= -c ssl=on -c ssl_max_protocol_version=TLSv1.2"
        try:
            run_as_postgres(directory, find_program("pg_ctl"), "start", "-Ddata", "-lserver.log", "-o", options)
            faults = compare_with_psql(directory, "revocation", ["root.crl"], [])
            return faults + compare_with_psql(directory, "version", [], ["PGSSLMINPROTOCOLVERSION=TLSv1.3"])
        finally:
            run_as_postgres(directory, find_program("pg_ctl"), "stop", "-Ddata", "-mimmediate", check=False)


if __name__ == "__main__":
    run_case(find_faults)
