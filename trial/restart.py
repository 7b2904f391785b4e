# restart.py BINARY SPECTRA: a lab's restart in each mode
import subprocess as sp,os,sys,time,json,shutil,signal,urllib.request as U,random,re,glob
B,S=os.path.abspath(sys.argv[1]),sys.argv[2]; D='/tmp/restart'; H='/dev/shm/restart'; os.makedirs(H,exist_ok=True); t=time.time()
u=sp.Popen(f"{B} up --dir {D} --labs 1 --lab-sizes {S} --deposit-size 1000000 --wan lan".split(),stdout=sp.DEVNULL,stderr=sp.DEVNULL); p=None
try:
    while not os.path.exists(D+'/mesh.json'): time.sleep(.2); assert u.poll() is None
    m=json.load(open(D+'/mesh.json')); n=[n for n in m['nodes'] if n['role']=='lab'][0]; pid=n['pid']; print('fill',round(time.time()-t),sp.getoutput(f"du -sm {n['data_dir']}/index {n['data_dir']}/log|cut -f1|xargs"))
    cfg=n['argv'][n['argv'].index('--config')+1]; text=open(cfg).read(); assert 'index_in_memory = false' in text
    body=json.dumps({'spectra':[{'precursor_mz':random.uniform(500,900),'charge':2,'mz':[175.119,300],'intensity':[1,1]} for _ in range(200)]}).encode()
    def ok():
        try: a=json.load(U.urlopen(U.Request(m['gateways'][0]+'/v1/search',body,{'Authorization':'Bearer '+m['researchers'][0]['token']}))); return a['status']=='complete' and any(r['hits'] for r in a['results'])
        except OSError: return False
    mem='index_in_memory = true'; shm=mem+f'\nshared_memory_dir = "{H}"'
    for name,new in [('disk',0),('disk cold',0),('rebuild',mem),('into shm',shm),('shm',0),('shm',0)]:
        os.kill(pid,9); p and p.wait(); time.sleep(2)
        if new: open(cfg,'w').write(text.replace('index_in_memory = false',new))
        if 'cold' in name:
            for f in glob.glob(n['data_dir']+'/*/*'): d=os.open(f,0); os.posix_fadvise(d,0,0,os.POSIX_FADV_DONTNEED); os.close(d)
        t=time.time(); p=sp.Popen(n['argv'],stdout=sp.DEVNULL,stderr=sp.DEVNULL); pid=p.pid
        while not ok() and time.time()<t+200: time.sleep(.2); assert p.poll() is None
        s=open(f'/proc/{pid}/stat').read().split()
        print(name,round(time.time()-t,1),'s cpu',(int(s[13])+int(s[14]))/100,'rss/anonhuge/shmhuge',*[int(x)>>10 for x in re.findall(r'(?:Rss|AnonHugePages|ShmemPmdMapped): +(\d+)',open(f'/proc/{pid}/smaps_rollup').read())],flush=True)
finally:
    p and p.kill(); u.terminate(); u.wait(); shutil.rmtree(D); shutil.rmtree(H)
