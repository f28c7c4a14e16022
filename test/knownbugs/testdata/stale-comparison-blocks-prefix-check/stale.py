"""Usage: stale.py BINARY NEW_DIRECTORY BASE_PORT. CONTROL=1 injects the same faults after the stop has ended."""
import sys, threading
from cluster import *
binary, directory, port = sys.argv[1:]
c = Cluster.__new__(Cluster); c.binary = os.path.realpath(binary); os.makedirs(directory); os.chdir(directory)
is_control, mode = os.environ.get('CONTROL') == '1', os.environ.get('MODE', 'revoke')
json.dump({'ledgers': [dict(name='b', replicas=4, finality_delay_ms=100), dict(name='a', replicas=5, finality_delay_ms=4000)],
    'links': [dict(between=['a', 'b'], protocol='light_client')]}, open('topology.json', 'w'))
def run_command(*arguments, timeout=70):
    result = c.run_command('net', *arguments, check=False, timeout=timeout)
    log_line(*arguments, '->', result.returncode, (result.stdout + result.stderr)[-1400:].strip() if arguments[0] not in ('up', 'down') else ''); return result.returncode
def send_message(): return run_command('send', '--from', 'a', '--to', 'b', '--payload', 'x', '--request-timeout', '12s')
def list_processes(): return {p['name']: p for p in map(json.loads, c.run_command('net', 'ps', '--json').stdout.splitlines())}
exit_code, names = 2, [f'a-r{i}' for i in range(1, 6)]
try:
    c.run_command('net', 'up', '--topology', 'topology.json', '--base-port', port); send_message(); run_command('down', 'a')
    for name in names: c.copy_directory('net/data/' + name, 'backup/' + name)
    run_command('up', 'a'); send_message(); time.sleep(2); run_command('down', 'a')
    for name in names: c.copy_directory('backup/' + name, 'net/data/' + name)
    run_command('up', 'a', timeout=3)
    if not wait_until(20, lambda: 'rolled_back' in c.run_command('net', 'health', '--json', check=False).stdout): raise StepError('a did not stop')
    time.sleep(1); leader = c.get_leader('a'); follower = next(n for n in names if n != leader)
    command = ('profile', 'revoke', '--ledger', 'a', '--no-rollback') if mode == 'revoke' else ('ledger', 'restore', 'a')
    thread = threading.Thread(target=run_command, args=command); thread.start(); time.sleep(8 if is_control else 1.8)
    run_command('chaos', 'partition', follower, '--direction', 'outbound'); run_command('chaos', 'kill', leader)
    time.sleep(6); run_command('chaos', 'heal'); run_command('up', leader, timeout=20); thread.join()
    run_command('ledger', 'skip-witness', 'b', '--ledger', 'a')
    if send_message(): raise StepError('a does not serve')
    time.sleep(5); run_command('health'); leader = c.get_leader('a')
    run_command('chaos', 'kill', *[n for n in names if n not in (leader, follower)][:2])  # The majority now needs follower.
    exit_code = int(send_message() != 0)
    if exit_code: run_command('health')
except StepError as error: log_line(error)
finally: run_command('down'); shutil.rmtree('net/data', ignore_errors=True); shutil.rmtree('backup', ignore_errors=True)
print(['PASS: the follower catches up', 'FAIL: the follower does not catch up', 'set-up failed'][exit_code]); sys.exit(exit_code)
