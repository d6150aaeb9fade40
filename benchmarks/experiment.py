#!/usr/bin/python3
"""m.py [--dir D] [--iops N] [--jobs ..] label=program[:ENV=V,...]"""
import sys, os, argparse, contextlib, tempfile, statistics, time, json, subprocess
sys.path.insert(0, os.environ.get('BENCH','.'))
import one_server as o
from pathlib import Path
p=argparse.ArgumentParser()
p.add_argument('builds',nargs='+'); p.add_argument('--dir',default='/dev/shm'); p.add_argument('--iops',type=int,default=0)
p.add_argument('--jobs',nargs='+',default=['light']); p.add_argument('--seconds',type=float,default=1); p.add_argument('--runs',type=int,default=7)
p.add_argument('--server-cores',type=int,default=2); p.add_argument('--profile'); p.add_argument('--hook'); p.add_argument('--hosts',type=int,default=400); p.add_argument('--load')
p.add_argument('--together',action='store_true'); a=p.parse_args()
if a.load: o.HOSTS_PROGRAM=Path(a.load)
o.JOBS.update({'one':'0 0.0001 8 100','oneread':'0 0.0001 8 0','half':'3000 2 8 45','hw':'8000 2 8 100','lr':'7000 2 8 0','lw':'7000 2 8 100'})
_cc=o.FlowdiskSystem.control_cluster
o.FlowdiskSystem.control_cluster=lambda self,*x:_cc(self,*[f'--server-iops={a.iops}' if y=='--server-iops=0' else y for y in x])
if os.environ.get('FRESH'): o.allocate_files=lambda ps:[subprocess.run(['fallocate','-l',str(o.SERVER_BYTES),str(x)],check=True) for x in ps]
cores=sorted(os.sched_getaffinity(0)); os.sched_setaffinity(0,cores[a.server_cores:])
def counters(pid):
    c={'t':time.monotonic()}; th=o.read_thread_seconds(pid); c['cpu']=sum(th.values())*1e6; c['logic']=th[pid]*1e6
    c['sw']=sum(int(x.read_text().split()[2]) for x in Path(f'/proc/{pid}/task').glob('*/schedstat'))
    l=[x.split() for x in open('/proc/net/snmp') if x.startswith('Tcp:')]; c['segs']=int(l[1][l[0].index('OutSegs')])
    s=open('/sys/block/'+os.environ.get('DEV','vda')+'/stat').read().split(); c['wr']=int(s[4]); c['fl']=int(s[15]); c['wkb']=int(s[6])/2
    c['all']=-1e4*sum(map(int,open('/proc/stat').readline().split()[4:6]))+c['t']*1e6*os.cpu_count()
    return c
with contextlib.ExitStack() as st:
    pools={}; hosts={}
    for b in a.builds:
        label,_,cmd=b.partition('='); cmd,_,env=cmd.partition(':')
        env=dict(x.split('=',1) for x in env.split(',') if x); os.environ.update(env)
        d=Path(st.enter_context(tempfile.TemporaryDirectory(dir=a.dir)))

        pools[label]=st.enter_context(o.start_pool(d,cmd,cores[:a.server_cores]))
        for k in env: del os.environ[k]
    for l,s in pools.items(): hosts[l]=st.enter_context(o.start_hosts(s,a.hosts))
    for l in pools: o.read_line(hosts[l])
    for job in a.jobs:
        runs={l:[] for l in pools}
        for group in ([list(pools)] if a.together else [[l] for l in pools])*a.runs:
            pid={l:pools[l].process_ids['server-0'][0] for l in group}
            for l in group: print(o.JOBS[job],a.seconds,file=hosts[l].stdin,flush=True)
            for l in group: o.read_line(hosts[l])
            c0={l:counters(pid[l]) for l in group}; time.sleep(a.seconds*.93); c1={l:counters(pid[l]) for l in group}
            for l in group:
                f=json.loads(o.read_line(hosts[l])); n=f['units_per_s']*(c1[l]['t']-c0[l]['t'])
                runs[l].append({k:(c1[l][k]-c0[l][k])/n for k in c0[l] if k!='t'}|{'rate':f['units_per_s'],'p50':f['p50_us'],'p99':f['p99_us']})
        first=next(iter(runs.values()))
        for l,v in runs.items():
            m=lambda k:statistics.median(r[k] for r in v)
            q=sorted(x['cpu']/y['cpu'] for x,y in zip(v,first))
            print(f"{job} {l:8} x{statistics.median(q):.3f} ({q[0]:.2f}-{q[-1]:.2f}) cpu {m('cpu'):.1f} ({min(r['cpu'] for r in v):.1f}-{max(r['cpu'] for r in v):.1f}) logic {m('logic'):.1f} all {m('all'):.0f} rate {m('rate'):.0f} p50 {m('p50'):.0f} p99 {m('p99'):.0f} sw {m('sw'):.2f} segs {m('segs'):.2f} wr {m('wr'):.2f} fl {m('fl'):.2f} kb {m('wkb'):.0f}",flush=True)
        if a.profile or a.hook:
            for l in pools:
                pid=pools[l].process_ids['server-0'][0]; h=hosts[l]
                print(o.JOBS[job],5,file=h.stdin,flush=True); o.read_line(h)
                subprocess.run(f"perf record -q -g -e cpu-clock -F 9999 -p {pid} -o {a.profile}-{l}-{job} -- sleep 4.5" if a.profile else a.hook.replace('PID',str(pid)),shell=True); o.read_line(h)
