# Sourced from the repository root. Sets target_directory and activates .venv, which it creates
# or updates when requirements-dev.txt has changed.

if ! cmp --silent requirements-dev.txt .venv/requirements-dev.txt; then
    python3 -m venv .venv
    .venv/bin/python -m pip install --quiet --disable-pip-version-check --requirement requirements-dev.txt
    cp requirements-dev.txt .venv/requirements-dev.txt
fi
source .venv/bin/activate

target_directory="$(realpath --canonicalize-missing "${CARGO_TARGET_DIR:-target}")"
