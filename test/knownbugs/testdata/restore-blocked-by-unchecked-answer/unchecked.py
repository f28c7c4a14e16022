"""Usage: unchecked.py BINARY NEW_DIRECTORY BASE_PORT. CONTROL=1 stops b before a starts, so that b never answers."""
import sys
from cluster import *
binary, directory, port = sys.argv[1:]
c = Cluster.__new__(Cluster); c.binary = os.path.realpath(binary); os.makedirs(directory); os.chdir(directory)
is_control, mode = os.environ.get('CONTROL') == '1', os.environ.get('MODE', 'reboot')
json.dump({'ledgers': [dict(name=n, replicas=4, finality_delay_ms=5000 if (n, mode) == ('a', 'finality') else 150) for n in ('cab' if mode == 'finality' else 'abc')],
    'links': [dict(between=['a', n], protocol='light_client') for n in 'bc']}, open('topology.json', 'w'))
def run_command(*arguments, timeout=70):
    result = c.run_command('net', *arguments, check=False, timeout=timeout)
    log_line(*arguments, '->', result.returncode, (result.stdout + result.stderr)[-1800:] if arguments[0] not in ('up', 'down') else ''); return result.returncode
def send_message(source, destination, timeout=30): return run_command('send', '--from', source, '--to', destination, '--payload', 'x', '--request-timeout', '15s', timeout=timeout)
exit_code, names = 2, [f'b-r{i}' for i in range(1, 5)]
try:
    c.run_command('net', 'up', '--topology', 'topology.json', '--base-port', port)
    run_command('down', 'b')
    for name in names: c.copy_directory('net/data/' + name, 'backup/' + name)
    run_command('up', 'b'); send_message('b', 'a'); send_message('a', 'b'); time.sleep(2)
    if mode == 'finality': run_command('down', 'a'); run_command('ledger', 'set', 'c', '--payload-bytes', '50000')
    else:  # A reboot invalidates the saved monotonic times. Removing the TIME files has the same effect.
        run_command('down'); [os.remove(p) for p in glob.glob('net/data/*/TIME')]; run_command('up', 'b', timeout=2)
    if is_control: run_command('down', 'b')
    run_command('up', 'a', timeout=2); run_command('down', 'b')
    if mode != 'finality': run_command('up', 'c', timeout=3)
    for name in names: c.copy_directory('backup/' + name, 'net/data/' + name)
    time.sleep(8)
    exit_code = int(run_command('ledger', 'restore', 'b') != 0 or send_message('a', 'c') != 0)
    if exit_code:
        run_command('health'); run_command('ledger', 'skip-witness', 'b')
    send_message('a', 'c')
except StepError as error: log_line(error)
finally: run_command('down'); shutil.rmtree('net/data', ignore_errors=True); shutil.rmtree('backup', ignore_errors=True)
print(['PASS: the restore releases the intact neighbour', 'FAIL: the restore does not release the intact neighbour', 'set-up failed'][exit_code]); sys.exit(exit_code)
