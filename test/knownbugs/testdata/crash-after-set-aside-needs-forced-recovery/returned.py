"""Usage: returned.py BINARY NEW_DIRECTORY BASE_PORT REPLICA_COUNT MODE ACTION [OPTIONS].
MODE: waiting or stopped. ACTION follows the first disks that are set aside: none, kill, down, pause, kill_followers or kill_first."""
import sys, threading
from cluster import *
binary, directory, port, replica_count, mode, action, *options = sys.argv[1:]
replica_count = int(replica_count)
c = Cluster(binary, directory, port, dict(b=4, a=replica_count), [('a', 'b', 'light_client')], max(5, replica_count))
replicas, witnesses = c.list_replicas('a'), c.list_replicas('b')
followers = [n for n in replicas if n != 'a-r2']
def send_message(key):
    result = c.run_command('net', 'send', '--from', 'a', '--to', 'b', '--payload', key, '--idempotency-key', key, '--request-timeout', '10s', check=False)
    return result.stdout.strip() or result.stderr.strip()[:110]
def start_replicas(names, *flags): c.run_for_processes('up', names, *flags, check=False, timeout=2.5)
def stop_replicas(names): c.run_for_processes('down', names)
def list_abandoned(): return sorted(p.split('/')[3] for p in glob.glob('hosts/*/data/*/*.abandoned'))
def print_health(): print(c.run_command('net', 'health', check=False).stdout[-1300:])
def inject_fault():
    end = time.time() + 8
    while len(list_abandoned()) < (1 if action == 'kill_first' else replica_count // 2 + 1):
        if time.time() > end: return
        time.sleep(.002)
    if action in ('kill', 'kill_first'): c.send_signal('a-r2', signal.SIGKILL)
    if action == 'down': c.send_signal('a-r2', signal.SIGTERM)
    if action == 'pause': c.send_signal('a-r2', signal.SIGSTOP); time.sleep(4); c.send_signal('a-r2', signal.SIGCONT)
    if action == 'kill_followers':
        for name in followers: c.send_signal(name, signal.SIGKILL)
    log_line('injected', action)
exit_code = 2
try:
    c.run_on_hosts('up'); send_message('first'); time.sleep(3)
    stop_replicas(replicas)
    for name in replicas: c.copy_directory(c.get_data_path(name), 'backup/' + name)
    c.run_for_processes('up', replicas)
    confirmed_ids = {key: send_message(key) for key in (f'key-{index}' for index in range(12))}
    time.sleep(1.2)
    if 'crash' in options:
        for name in replicas: c.send_signal(name, signal.SIGKILL)
    stop_replicas(replicas); c.copy_directory(c.get_data_path('a-r2'), 'old/a-r2')
    if mode == 'waiting': stop_replicas(witnesses)
    c.install_backups(replicas); start_replicas(replicas); time.sleep(1)
    for _ in range(2): stop_replicas(['a-r4']); start_replicas(['a-r4'])
    if 'live' in options: stop_replicas(['a-r2'])
    else:
        for name in replicas: c.send_signal(name, signal.SIGKILL if 'crash' in options else signal.SIGTERM)
        stop_replicas(replicas)
    c.install_backups(['a-r2'], 'old')
    thread = threading.Thread(target=inject_fault); thread.start(); start_replicas(replicas); thread.join()
    time.sleep(2); start_replicas(replicas + witnesses); time.sleep(2)
    result = send_message('after'); log_line('send:', result, '| set aside:', list_abandoned())
    exit_code = int(result != 'a/b/inbox/14' and 'a-r2' not in list_abandoned())
    if exit_code:
        time.sleep(10); log_line('second send:', send_message('after')); print_health()
        stop_replicas(replicas); start_replicas(replicas, '--force-recovery'); time.sleep(3)
        result = send_message('after'); log_line('send after forced recovery:', result, list_abandoned())
    if result.startswith('a/b'):
        changed_count = sum(send_message(k) != v for k, v in confirmed_ids.items()); log_line('changed keys:', changed_count); exit_code |= bool(changed_count)
    os.system("grep -hE 'process failed|panic' hosts/*/logs/a-r?.log")
except StepError as error: log_line(error)
finally: c.stop_cluster()
print(['PASS', 'FAIL: the ledger does not continue from the returned disk', 'set-up failed'][exit_code])
sys.exit(exit_code)
