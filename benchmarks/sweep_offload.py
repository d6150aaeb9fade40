"""sweep.py PLAN: PLAN has lines 'label program knob=value...'; first line lists the jobs."""
import json, re, subprocess, sys, os, tempfile, struct, contextlib, glob, random, time
from pathlib import Path
sys.path.insert(0, 'benchmarks')
import flowdisk_system, fio_jobs
flowdisk_system.SERVER_BYTES = int(os.environ.get('SB', 2048)) << 20
here = Path(__file__).resolve().parent
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-int(os.environ.get('CORES', 16)):])
lines = [l.split() for l in open(sys.argv[1]) if l.strip() and l[0] != '#']
jobs, variants = lines[0], lines[1:]
def times(s):
    r = []
    for role in ('host', 'server'):
        main = other = 0
        for p in s.process_ids.get(role, []):
            for t in os.listdir(f'/proc/{p}/task'):
                v = int(open(f'/proc/{p}/task/{t}/schedstat').read().split()[0])
                if int(t) == p: main += v
                else: other += v
        r += [main, other]
    return r
with contextlib.ExitStack() as st:
    knobs = st.enter_context(tempfile.NamedTemporaryFile(dir='/dev/shm', buffering=0))
    knobs.write(b'\xff' * 4096)
    systems = {}
    for v in variants:
        if v[1] not in systems:
            d = Path(st.enter_context(tempfile.TemporaryDirectory(dir='/dev/shm')))
            program, *extra = v[1].split(',')
            s = systems[v[1]] = st.enter_context(flowdisk_system.start_flowdisk(d, ['--program', str(here / program), '--env', f'FLOWDISK_KNOBS={knobs.name}', *extra]))
            fio_jobs.prefill_disks(s)
    out = []
    for j in jobs:
        out.append(j)
        for label, program, *settings in variants:
            values = [-1] * 1024
            for k in settings:
                a, b = k.split('='); values[int(a)] = int(b)
            knobs.seek(0); knobs.write(struct.pack('1024i', *values))
            s = systems[program]; t0 = times(s)
            w = j.startswith('write')
            if os.environ.get('PERF'):
                pid = s.process_ids[os.environ.get('ROLE', 'host')][0]
                perf = subprocess.Popen(f'sleep 0.9; perf record -q -F 5000 -o /tmp/agent-p.data {os.environ["PERF"]} {pid} -- sleep 1.2', shell=True, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            r = fio_jobs.run_fio(s, fio_jobs.JOBS[j], '--norandommap --lat_percentiles=1 --time_based --runtime=' + os.environ.get('T', '2') + (f' {fio_jobs.SECTOR_CHECKSUMS} --do_verify=0' if w else ''))
            x = r.report['write' if w else 'read']; n = x['total_ios']
            c = [(b - a) / 1e3 / n for a, b in zip(t0, times(s))] + [r.job_cpu_seconds * 1e6 / n]
            f = '.0f' if c[0] > 99 else '.1f'
            out.append(f"{label} {x['iops']/1e3:.4g} " + ' '.join(format(v, f) for v in c))
            if os.environ.get('SPLIT'):
                l = s.get_status()['latency']['write' if w else 'read']
                out.append(json.dumps({k[:9]: round(v * 1e3, 2) for k, v in (l or {}).items() if 'seconds' in k}, separators=',:'))
            if os.environ.get('PERF'):
                perf.wait()
                for key, count in (('dso', 4), ('sym', int(os.environ.get('N', 14)))):
                    text = subprocess.run(f'perf report -i /tmp/agent-p.data --sort {key} --stdio', shell=True, capture_output=True, text=True).stdout
                    rows = [l.split(None, 1) for l in text.splitlines() if l.strip() and l[0] != '#'][:count]
                    out.append(' '.join(f"{float(a[:-1]):.0f}:{re.sub(r'^....', '', b.strip()).split('::')[-1].strip('_')[:19] if key == 'sym' else b[:6]}" for a, b in rows))
print('\n'.join(out))
