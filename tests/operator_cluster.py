"""A cluster set up by the commands of docs/operations.md, with one loopback address and directory for each machine."""

import getpass
import json
import os
import random
import re
import shlex
import shutil
import ssl
import subprocess
import urllib.error
import urllib.request
from contextlib import ExitStack, contextmanager

from environment import REPOSITORY, get_binary_path, require_program
from local_cluster import make_transfer

from harness.cluster import wait_until


def parse_steps(text):
    """Returns each shell block of a page by the comment in its first line."""
    return dict(re.findall(r"^```sh\n# ([^\n]*)\n(.*?)^```", text, re.MULTILINE | re.DOTALL))


GUIDE = (REPOSITORY / "docs" / "operations.md").read_text()
MEMBERSHIP_GUIDE = (REPOSITORY / "docs" / "membership.md").read_text()
GUIDE_STEPS = parse_steps(GUIDE + MEMBERSHIP_GUIDE)
PORT = 7400
ACCOUNTS = "id,currency,balance,kind\n1,KES,-1000000,issuer\n2,KES,1000000,wallet\n3,KES,0,wallet\n"


class OperatorCluster(ExitStack):
    """Files that operators exchange are in `directory`, and each machine's own files in `directory / name`."""

    def __init__(self, directory, node_names, accounts=ACCOUNTS, binary=None):
        super().__init__()
        self.binary = binary or get_binary_path()
        self.directory, self.node_names, self.accounts = directory, node_names, accounts
        self.subnet = f"127.{random.randrange(1, 255)}.{random.randrange(256)}"
        names = [*node_names, "gateway", "operator", "prometheus"]
        self.hosts = {name: f"{self.subnet}.{index + 1}" for index, name in enumerate(names)}
        self.processes, self.read_only_directories = {}, {}

    def add_machine(self, name):
        self.node_names.append(name)
        self.hosts[name] = f"{self.subnet}.{len(self.hosts) + 1}"

    def get_configuration_directory(self, name):
        return self.directory / name / "etc"

    @contextmanager
    def allow_writes(self, name):
        """Lets the operator write where the service may not. Root needs no change of a mode for that."""
        directories = self.read_only_directories.get(name, []) if os.geteuid() else []
        for directory in directories:
            directory.chmod(0o700)
        try:
            yield
        finally:
            for directory in filter(os.path.exists, directories):
                directory.chmod(0o500)

    def restrict_writes(self, name, unit):
        """Applies `ProtectSystem` and `ReadWritePaths` of `unit` as directory modes. Returns a command prefix."""
        assert "ProtectSystem=strict" in unit
        root = self.get_configuration_directory(name)
        paths = re.findall(r"^ReadWritePaths=(.*)", unit.replace("%i", name), re.MULTILINE)
        writable_paths = [path.replace("/etc/attestlog", str(root)) for path in paths]
        directories = [path for path in root.glob("**/") if not any(map(path.is_relative_to, writable_paths))]
        self.read_only_directories[name] = directories
        for directory in directories:
            directory.chmod(0o500)
        # As under the unit's empty `CapabilityBoundingSet`, root then obeys the modes too.
        return (
            [] if os.geteuid() else [require_program("setpriv", "util-linux"), "--bounding-set=-all", "--inh-caps=-all"]
        )

    def run_script(self, script, name="operator", **variables):
        environment = os.environ | {
            "PATH": f"{self.directory / 'bin'}:{os.environ['PATH']}",
            "NAME": name,
            "HOST": self.hosts[name],
            "HTTP_PORT": str(PORT + 2),
            "D": str(self.get_configuration_directory(name)),
            "DATA": str(self.directory / name / "data"),
            "no_proxy": "*",
        }
        command = ["bash", "-euo", "pipefail", "-c", script]
        with self.allow_writes(name):
            result = subprocess.run(
                command, cwd=self.directory, env=environment | variables, capture_output=True, text=True, timeout=180
            )
        assert result.returncode == 0, f"{name} ran:\n{script}\n{result.stdout}{result.stderr}"
        return result.stdout

    def run_step(self, step, name="operator", **variables):
        return self.run_script(GUIDE_STEPS[step], name, **variables)

    def issue_certificate(self, name):
        self.run_step("Request a certificate", name, NAME_TYPE="IP")
        self.run_script(
            'openssl x509 -req -in "$NAME.csr" -CA ca.pem -CAkey ca.key -copy_extensions copy -days 2 '
            '-out "$D/certificate.pem"',
            name,
        )

    def send_tokens(self, name):
        self.run_script('cp coordinator/tokens.toml "$D/tokens.new"; mv "$D/tokens.new" "$D/tokens.toml"', name)

    def set_up_machines(self):
        for name in ["curl", "jq", "openssl"]:
            require_program(name, name)
        (self.directory / "bin").mkdir()
        (self.directory / "bin" / "attestlog").symlink_to(self.binary)
        (self.directory / "deploy").symlink_to(REPOSITORY / "deploy")
        (self.directory / "accounts.csv").write_text(self.accounts)
        self.run_script(
            "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN=authority "
            "-addext keyUsage=critical,keyCertSign -keyout ca.key -out ca.pem"
        )
        servers = [*self.node_names, "gateway"]
        rows = "".join(f"{PORT},{self.run_step('Create the key', name)}" for name in servers)
        (self.directory / "hosts.csv").write_text(f"port,name,host,public_key\n{rows}")
        self.run_step("Write the genesis", OPERATOR_KEY=self.run_step("Create the key").strip().split(",")[-1])
        for name, path in [("gateway", "gateway/token"), ("operator", "client/token")]:
            shutil.copy(self.directory / "coordinator" / path, self.get_configuration_directory(name) / path)
        for name in servers:
            self.issue_certificate(name)
            self.run_step("Configure the gateway" if name == "gateway" else "Configure a node", name)
        for name in servers:
            self.start_service(name)
        for name in self.node_names:
            self.run_step("Wait for the node", name)
        self.run_step("Wait for the node", "gateway", HTTP_PORT=str(PORT))
        self.run_step("Check the cluster")
        return self

    def start_process(self, name, command, **options):
        """Leaving the context kills the process."""
        with (self.directory / name / "output.log").open("a") as log:
            process = self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, **options)
        self.callback(process.wait)
        self.callback(process.kill)

    def start_service(self, name):
        """Runs the command of the systemd unit, with its file permissions."""
        unit_name = "attestlog-gateway.service" if name == "gateway" else "attestlog-node@.service"
        unit = (REPOSITORY / "deploy" / "systemd" / unit_name).read_text()
        substitutions = {
            "/usr/local/bin/attestlog": self.binary,
            "/etc/attestlog": self.get_configuration_directory(name),
            "%i": name,
        }
        command = [substitutions.get(word, word) for word in shlex.split(re.search("ExecStart=(.*)", unit)[1])]
        self.start_process(
            name,
            [*self.restrict_writes(name, unit), *command],
            env=os.environ | dict(re.findall(r"Environment=(\w+)=(.*)", unit)),
            umask=int(re.search(r"UMask=(\d+)", unit)[1], 8),
        )

    def stop_service(self, name):
        self.processes[name].terminate()
        assert self.processes[name].wait() == 0

    def start_prometheus(self):
        program, directory = require_program("prometheus", "prometheus"), self.directory / "prometheus"
        directory.mkdir()
        self.run_step("Configure Prometheus", PROMETHEUS=str(directory), PROMETHEUS_USER=getpass.getuser())
        address = f"{self.hosts['prometheus']}:{PORT}"
        command = [program, "--config.file=prometheus.yml", "--storage.tsdb.path=data"]
        self.start_process("prometheus", [*command, f"--web.listen-address={address}"], cwd=directory)

    def send_request(self, name, path, token_file=None, body=None):
        """Returns the status code and the reply's text, or `(None, "")` if the server is not listening."""
        scheme = "http" if name == "prometheus" else "https"
        url = f"{scheme}://{self.hosts[name]}:{PORT + 2 * (name in self.node_names)}{path}"
        headers = {"Authorization": f"Bearer {(self.directory / token_file).read_text().strip()}"} if token_file else {}
        tls = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=self.directory / "ca.pem"))
        request = urllib.request.Request(url, body and json.dumps(body).encode(), headers)
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({}), tls).open(request, timeout=60) as reply:
                return reply.status, reply.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, error.read().decode()
        except urllib.error.URLError as error:
            if isinstance(error.reason, ConnectionRefusedError):
                return None, ""
            raise


def commit_transfer(cluster):
    """Pays 1 to account 3 through the gateway, retrying with the same id as a backend does."""
    body = {"transfers": [make_transfer(2, 3, 1)]}

    def submit_transfer():
        status_code, text = cluster.send_request("gateway", "/v1/transfers", "backend.token", body)
        assert status_code in (None, 200, 503), text
        return status_code == 200 and json.loads(text)["results"][0]["status"] == "committed"

    wait_until(submit_transfer, "the transfer is committed")
