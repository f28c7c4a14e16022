#!/bin/sh
# Usage: run.sh BINARY WORKDIR BASE_PORT. Needs Python 3 and 30 ports.
action=${ACTION:-kill}; [ "$CONTROL" = 1 ] && action=none
exec python3 -B "$(dirname "$0")/returned.py" "$1" "$2/case-$$" "$3" 5 "${MODE:-stopped}" "$action"
