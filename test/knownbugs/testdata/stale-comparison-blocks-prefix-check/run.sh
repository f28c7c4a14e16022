#!/bin/sh
# Usage: run.sh BINARY WORKDIR BASE_PORT. Needs Python 3 and 100 ports.
exec python3 -B "$(dirname "$0")/stale.py" "$1" "$2/case-$$" "$3"
