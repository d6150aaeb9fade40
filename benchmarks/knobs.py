#!/usr/bin/python3
"""Experiment. Arguments: JOB,JOB:KNOB=VALUE,KNOB=VALUE. Prints the rate and CPU us by thread."""
import sys,os,tempfile,struct,collections
from pathlib import Path
import flowdisk_system as fs, fio_jobs as fj
NAMES='util threads pool sndbuf cubic window batches nocont nocopy sutil inline duration'.split()
def read_threads(s):
    r={}
    for role in('host','server'):
        for p in s.process_ids[role]:
            for t in os.listdir(f'/proc/{p}/task'):
                r[role[0]+('' if int(t)==p else 'x'),t]=int(open(f'/proc/{p}/task/{t}/schedstat').read().split()[0])/1e3
    return r
os.sched_setaffinity(0,sorted(os.sched_getaffinity(0))[:16])
with tempfile.TemporaryDirectory(dir='/dev/shm') as d, tempfile.NamedTemporaryFile(dir='/dev/shm') as k:
  k.truncate(4096); os.environ['KNOBS']=k.name
  with fs.start_flowdisk(Path(d),['--program',os.environ.get('PROGRAM','build/release/flowdisk')]) as s:
    fj.prefill_disks(s); fj.run_fio(s,fj.JOBS['read-1m'],'--time_based --runtime=2')
    for a in sys.argv[1:]:
      jobs,_,knobs=a.partition(':'); v=dict(x.split('=') for x in knobs.split(',') if x)
      os.pwrite(k.fileno(),struct.pack('12i',*(int(v.get(n,0)) for n in NAMES)),0)
      for j in jobs.split(','):
        job=fj.JOBS[j]; a=read_threads(s)
        run=fj.run_fio(s,job,'--norandommap --lat_percentiles=1 --time_based --runtime=1500ms')
        b=read_threads(s); res=run.report[job.pattern.removeprefix('rand')]; n=res['total_ios']; c=collections.Counter()
        for t in b: c[t[0]]+=(b[t]-a.get(t,0))/n
        print(j,knobs,round(res['iops']),f"p{res['lat_ns']['percentile']['50.000000']/1e3:.0f}",*(f'{x}{c[x]:.{int(c[x]<50)}f}' for x in sorted(c)),f'f{run.job_cpu_seconds*1e6/n:.0f}',flush=True)
