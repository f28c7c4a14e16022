# Reads the output of a failed stage, and prints each failed Go test's name with the last lines that it logged, apart
# from its network's logs, and the first lines of a crash. Without a failure, as for a linter, it prints the end of the output.
BEGIN { max_line_count = 20; crash_line_count = 8 }

function print_recent_lines(index_) {
  for (index_ = count > max_line_count ? count - max_line_count : 0; index_ < count; index_++) print substr(lines[index_], 1, 400)
  count = 0
}

{ tail[NR % max_line_count] = $0 }
/^SIG[A-Z]+: |^fatal error: |^(FATAL: )?ThreadSanitizer/ { print_recent_lines(); has_failure = 1; in_test = 0; crash_end = NR + crash_line_count }
NR < crash_end { print substr($0, 1, 400); next }
/^ *--- FAIL|^panic: |^WARNING: DATA RACE|^FAIL\t/ { print_recent_lines(); print; has_failure = 1; in_test = /--- FAIL/; is_log = 0; next }
/^[^ ]|^ *--- / { print_recent_lines(); in_test = 0 }
/^ +[a-z_0-9]+\.go:[0-9]+: / { is_log = /^ +testnet\.go:[0-9]+: .*\.log:$/ }
in_test && !is_log { lines[count++] = $0 }

END {
  print_recent_lines()
  for (number = NR - max_line_count + 1; !has_failure && number <= NR; number++) if (number > 0) print tail[number % max_line_count]
}
