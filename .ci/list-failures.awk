# Reads the output of a failed stage, and prints each failed Go test's name with the last lines that it logged, apart
# from its network's logs. Without a failed test, as for a linter, it prints the end of the output.
BEGIN { max_line_count = 20 }

function print_recent_lines(index_) {
  for (index_ = count > max_line_count ? count - max_line_count : 0; index_ < count; index_++) print substr(lines[index_], 1, 400)
  count = 0
}

{ tail[NR % max_line_count] = $0 }
/^ *--- FAIL|^panic: |^WARNING: DATA RACE|^FAIL\t/ { print_recent_lines(); print; has_failure = 1; in_test = /--- FAIL/; is_log = 0; next }
/^[^ ]|^ *--- / { print_recent_lines(); in_test = 0 }
/^ +[a-z_0-9]+\.go:[0-9]+: / { is_log = /^ +testnet\.go:[0-9]+: .*\.log:$/ }
in_test && !is_log { lines[count++] = $0 }

END {
  print_recent_lines()
  for (number = NR - max_line_count + 1; !has_failure && number <= NR; number++) if (number > 0) print tail[number % max_line_count]
}
