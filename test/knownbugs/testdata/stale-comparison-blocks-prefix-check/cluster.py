"""A network with an operator's directory and one directory per loopback host."""
import glob, json, os, shutil, signal, subprocess, time
from concurrent.futures import ThreadPoolExecutor
class StepError(Exception): pass
def log_line(*values): print(time.strftime('%T'), *values, flush=True)
def map_parallel(function, items):
    with ThreadPoolExecutor(32) as pool: return list(pool.map(function, items))
def wait_until(timeout, predicate):
    end = time.time() + timeout
    while not predicate():
        if time.time() > end: return False
        time.sleep(.5)
    return True
class Cluster:
    def __init__(self, binary, directory, port, ledgers, links, host_count=5):
        self.binary, self.ledgers = os.path.realpath(binary), ledgers
        os.makedirs(directory); os.chdir(directory)
        json.dump({'ledgers': [dict(name=n, replicas=c, finality_delay_ms=150) for n, c in ledgers.items()],
            'links': [dict(between=[a, b], protocol=p, **({'challenge_window_ms': 1000} if p == 'optimistic' else {})) for a, b, p in links]}, open('topology.json', 'w'))
        self.hosts = [f'host-{i+1}' for i in range(host_count)]
        json.dump({'hosts': [dict(name=h, address=f'127.0.0.{i+1}') for i, h in enumerate(self.hosts)]}, open('hosts.json', 'w'))
        self.run_command('net', 'init', '--topology', 'topology.json', '--hosts', 'hosts.json', '--base-port', str(port))
        self.run_command('net', 'bundle', '--all-hosts', '--output', 'hosts')
        self.run_command('net', 'bundle', '--client', 'admin', '--output', 'client')
    def run_command(self, directory, *arguments, check=True, timeout=70):
        try: result = subprocess.run([self.binary, '--dir', os.path.abspath(directory), *arguments], capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired as e: result = subprocess.CompletedProcess([], 124, '', f'timeout {e.stderr}')
        with open('commands.log', 'a') as f: print(time.strftime('%T'), directory, *arguments, '->', result.returncode, result.stdout[:2500], result.stderr[:2500], file=f)
        if check and result.returncode: raise StepError(f'{directory} {arguments}: {result.stdout[-600:]} {result.stderr[-900:]}')
        return result
    def run_on_hosts(self, command, check=True): map_parallel(lambda h: self.run_command('hosts/' + h, command, '--host', h, check=check), self.hosts)
    def list_replicas(self, *ledgers): return [f'{l}-r{i+1}' for l in ledgers for i in range(self.ledgers[l])]
    def get_directory(self, name): return glob.glob('hosts/*/processes/' + name)[0].split('/processes')[0]
    def get_data_path(self, name): return f'{self.get_directory(name)}/data/{name}'
    def run_for_processes(self, command, names, *flags, **options): return map_parallel(lambda n: self.run_command(self.get_directory(n), command, n, *flags, **options), names)
    def send_signal(self, name, number): os.kill(json.load(open(f'{self.get_directory(name)}/run/{name}.lock'))['pid'], number)
    def get_leader(self, ledger): return next(p['name'] for p in map(json.loads, self.run_command('net', 'ps', '--json').stdout.splitlines()) if p.get('ledger') == ledger and p.get('leader'))
    def copy_directory(self, source, target): shutil.rmtree(target, ignore_errors=True); os.makedirs(os.path.dirname(target), exist_ok=True); subprocess.run(['cp', '-a', '--sparse=always', source, target], check=True)
    def back_up_ledger(self, ledger):
        for name in self.list_replicas(ledger):
            self.run_for_processes('down', [name]); self.copy_directory(self.get_data_path(name), 'backup/' + name); self.run_for_processes('up', [name])
    def install_backups(self, names, source='backup'):
        for name in names: self.copy_directory(f'{source}/{name}', self.get_data_path(name))
    def copy_revisions(self, names):
        for directory in {self.get_directory(n) for n in names}: subprocess.run(['cp', '-a', 'net/revisions', directory], check=True)
    def is_restored(self):
        text = self.run_command('net', 'health', '--json', check=False).stdout
        return text and not any(f'"{w}"' in text for w in ('rolled_back', 'restore_pending', 'no_leader', 'no_quorum', 'witness_missing', 'recovering'))
    def wait_for_restore(self, timeout=45):
        if not wait_until(timeout, self.is_restored): raise StepError('the restore did not end')
    def stop_cluster(self):
        self.run_on_hosts('down', check=False)
        for path in glob.glob('hosts/*/data') + ['backup', 'old']: shutil.rmtree(path, ignore_errors=True)
