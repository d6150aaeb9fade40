#!/usr/bin/env python3
"""Runs the next variant of exp/variants and prints compact diagnostics."""
import collections, glob, gzip, json, os, re, shlex, shutil, subprocess, sys, threading, time
counter = '/tmp/fleet-counter'
index = int(open(counter).read()) if os.path.exists(counter) else 0
open(counter, 'w').write(str(index + 1))
variants = [l.strip() for l in open(sys.argv[1]) if l.strip()]
variant = variants[index % len(variants)]
words = shlex.split(variant)
env = dict(os.environ, TMPDIR='/dev/shm')
while words and re.match(r'^[A-Z_]+=', words[0]):
    k, v = words.pop(0).split('=', 1); env[k] = v
out = '/tmp/fleet-out-%d' % os.getpid()
p = subprocess.Popen([env.get('BIN', 'build/release') + '/flowdisk-load', 'run', env.get('SCENARIO', 'scenarios/local-fleet.toml'), '--output', out] + words,
                     env=env, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, start_new_session=True)
def rd(path):
    try: return open(path).read()
    except OSError: return ''
def list_tasks():
    tasks = {}
    for d in glob.glob('/proc/[0-9]*'):
        c = rd(d + '/cmdline').split('\0')
        if d == '/proc/%d' % p.pid: role = 'gen'
        elif 'flowdisk-load-' not in ' '.join(c): continue
        elif 'etcd' in c[0]: role = 'etcd'
        else: role = c[1][:5]
        ts = sorted(glob.glob(d + '/task/*'), key=lambda t: int(t.split('/')[-1]))
        for i, t in enumerate(ts):
            r = role
            if role == 'gen': r = 'genP' if 1 <= i <= 8 else 'genO'
            elif role == 'serve' and i > 0: r = 'srvT'
            elif role in ('host', 'agent') and i > 0: r = 'hostT'
            tasks[t] = r
    return tasks
def snap():
    return time.time(), {t: (r, [int(x) for x in rd(t + '/schedstat').split()]) for t, r in list_tasks().items()}
snaps = []; stats = []; perf = []
def watch(t0):
    pending = [int(x) for x in env.get('SNAP', '10,14,19,52').split(',')]
    recorder = None
    while p.poll() is None:
        t = time.time() - t0
        stats.append((t, [int(x) for x in rd('/proc/stat').split('\n')[0].split()[1:9]]))
        if pending and t >= pending[0]: pending.pop(0); snaps.append(snap())
        if 'PERF' in env and recorder is None and t > float(env['PERF']):
            recorder = subprocess.Popen('perf record -e cpu-clock -F 499 -a -o /tmp/perf.data sleep 5 >/dev/null 2>&1', shell=True)
        time.sleep(max(0, int(t) + 1 - (time.time() - t0)))
err = ''
for line in p.stderr:
    err += line
    if line.startswith('Running the workload'):
        if 'GENNICE' in env:
            try: open('/proc/%d/autogroup' % p.pid, 'w').write(env['GENNICE'])
            except OSError as e: print('autogroup', e)
        threading.Thread(target=watch, args=(time.time() + 1,), daemon=True).start()
report = p.stdout.read(); p.wait()
if not os.path.exists(out + '/result.json'):
    print(variant, err[-900:], report[-500:]); sys.exit(0)
R = json.load(open(out + '/result.json')); F = R['figures']
S = json.load(gzip.open(out + '/summary.json.gz'))['summary']
E = json.load(open(out + '/events.json')); T = json.load(open(out + '/status.json'))
g = lambda pattern: (re.search(pattern, report) or [0, '?'])[1]
print('%s | met %.2f util %.1f stall %.1f low %.3f rep %s lag %s down %d' % (variant[-90:], 100 * F.get('windows_met_share', 0), 100 * F.get('utilization', 0), F.get('longest_stall_seconds', 0),
      F.get('lowest_reservation_ratio', 1), g(r'(\d+ of \d+) runs'), g(r'lagged at most (.*)'), F.get('server_down_events', 0)), [x['name'] for x in R['promises'] if x['status'] == 'broken'])
print('p50/p99', ' '.join('%s %s/%s' % (m[0][:3], m[1], m[2]) for m in re.findall(r'(?m)^([a-z]+) +\d+ +\d+ +\d+ +\d+ +\S+ +(\d+\.\d)\d +(\d+)', report)))
for (ta, a), (tb, b) in zip(snaps[::2], snaps[1::2]):
    tot = collections.defaultdict(lambda: [0, 0, 0])
    for t, (r, v) in b.items():
        if v:
            o = a.get(t, (0, [0, 0, 0]))[1] or [0, 0, 0]
            for i in range(3): tot[r][i] += v[i] - o[i]
    print('run/wait/kcs', ' '.join('%s %.1f/%.1f/%.0f' % (r, v[0] / 1e9 / (tb - ta), v[1] / 1e9 / (tb - ta), v[2] / 1e3 / (tb - ta)) for r, v in sorted(tot.items()) if v[0] / 1e9 / (tb - ta) > .1))
if 'PERF' in env:
    text = subprocess.run('perf report -i /tmp/perf.data --sort dso --stdio 2>/dev/null | grep -v "^#" | head -7; perf report -i /tmp/perf.data --sort sym --stdio 2>/dev/null | grep -v "^#" | head -60', shell=True, capture_output=True, text=True).stdout
    print(' '.join('%s %s' % (m[0], m[1].replace('flowdisk::', '').replace('(anonymous namespace)::', '')[:26].strip()) for m in re.findall(r'(\d+\.\d)\d% +(?:\[.\] )?(.*)', text))[:1400]); sys.exit(0)
step = 3; dur = int(S['plan']['duration']); dt = R['interval_seconds']; n = round(step / dt); ts = range(9, dur - 2, step)
def row(name, f):
    def safe(t):
        try: return f(t)
        except Exception: return '-'
    print(name, ' '.join(safe(t) for t in ts))
cut = lambda grp, key, t: R['groups'][grp][key][round(t / dt):round(t / dt) + n]
row('t', str)
for grp in ('payment', 'settlement', 'backup', 'ordinary'):
    row(grp[:3], lambda t: '%.1f' % (sum(cut(grp, 'units', t)) / step / 1e3))
row('paymax', lambda t: '%d' % (max(cut('payment', 'max_latency_microseconds', t)) / 1e3))
def cpu(t, i):
    a = min(stats, key=lambda s: abs(s[0] - t))[1]; b = min(stats, key=lambda s: abs(s[0] - t - step))[1]
    return '%d' % (100 * (b[i] - a[i]) / (sum(b) - sum(a)))
row('idle', lambda t: cpu(t, 3)); row('steal', lambda t: cpu(t, 7))
st = lambda t, k: min(T, key=lambda s: abs(s['time'] - t - 1.5))[k]
row('cap', lambda t: '%d' % (st(t, 'capacity_device_iops') / 1e3)); row('bg', lambda t: '%.1f' % (st(t, 'background_device_iops') / 1e3))
backup_hosts = {d['info']['host'] for d in S['disks'] if d['info']['group'] == 'backup'}
miss = lambda d, t: sum(0 <= s < top for s in d['window_scores'][max(0, (t - 5) * 10):(t - 5 + step) * 10])
top = max(max(d['window_scores'], default=0) for d in S['disks'])
classes = collections.defaultdict(list)
for d in S['disks']:
    i = d['info']
    if i['reservation']:
        classes[i['group'][:3] + ('R' if 34 <= int(i['host'][5:]) <= 73 else 'B' if i['host'] in backup_hosts else '')].append(d)
for c, ds in sorted(classes.items()):
    if any(miss(d, t) for d in ds for t in ts): row('m%s%d' % (c, len(ds)), lambda t: '%d' % sum(miss(d, t) > 0 for d in ds))
print(dict(collections.Counter(e.get('cause') for e in E if e['type'] == 'reservation_unmet')))
print('; '.join(m.replace('payment', 'p').replace('settlement', 's') for m in [' '.join(x) for x in re.findall(r'(\S+) on host-(\d+): no event for the miss from (\S+) to (\S+)', report)]))
print('; '.join(' '.join(x).replace('payment', 'p').replace('settlement', 's') for x in re.findall(r'(\S+) on host-(\d+): (\d+) windows missed; (\S+) .* at (\S+)', report)))
if 'EXTRA' in env: print(subprocess.run(env['EXTRA'], shell=True, cwd=out, capture_output=True, text=True).stdout[:600])
shutil.rmtree(out)
