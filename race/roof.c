// What one core can fetch. gcc -O2 -march=native -pthread roofline.c; ./a.out THREADS
#define _GNU_SOURCE
#include <immintrin.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#define SIZE (3584ull << 20)
static int threads; static pthread_barrier_t bar; static double res[64]; volatile uint64_t sink;
static double now(void){struct timespec t;clock_gettime(CLOCK_MONOTONIC,&t);return t.tv_sec*1e9+t.tv_nsec;}
static inline uint64_t rnd(uint64_t*s){*s+=0x9e3779b97f4a7c15ull;uint64_t z=*s;z=(z^z>>30)*0xbf58476d1ce4e5b9ull;z=(z^z>>27)*0x94d049bb133111ebull;return z^z>>31;}
static void say(int id,const char*pages,const char*what,double v){res[id]=v;pthread_barrier_wait(&bar);
  if(!id){double s=0;for(int i=0;i<threads;i++)s+=res[i];printf("%d cores, %s pages, %-66s %7.2f ns\n",threads,pages,what,s/threads);fflush(stdout);}pthread_barrier_wait(&bar);}
#define N 2000000
#define WALK(name,hint) static double name(char*m,uint32_t*at,int ahead){uint64_t s=0;double t=now();for(int i=0;i<N;i++){_mm_prefetch(m+64ull*at[i+ahead],hint);s+=*(uint64_t*)(m+64ull*at[i]);}sink=s;return(now()-t)/N;}
WALK(t0,_MM_HINT_T0) WALK(t1,_MM_HINT_T1)
// `each` lines in a span of `span` lines, side by side if run. Spans are random, or rise as in a sorted frame of 3,200.
static void fill(uint32_t*at,uint64_t*s,int each,int span,int run,int sorted){uint64_t spans=SIZE/64/span,k=0;
  for(int i=0;i<N+512;k++){uint64_t b=(sorted?((k%3200)*spans+rnd(s)%spans)/3200:rnd(s)%spans)*span;for(int j=0;j<each&&i<N+512;j++)at[i++]=b+(run?j:(j*span+rnd(s)%span)/each);}}
static void*work(void*a){int id=(long)a;uint64_t s=id*977+1;char b[99];uint32_t*at=malloc(4*(N+512));
  {uint64_t x=3;double t=now();for(long i=0;i<100000000;i++)asm volatile("imul %0,%0":"+r"(x));say(id,"any","one cycle",(now()-t)/3e8);}
  for(int huge=1;huge>=1;huge--){const char*p=huge?"huge":"small";
    char*raw=mmap(0,SIZE+(2<<20),3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0),*m=(char*)(((uint64_t)raw+(2<<20)-1)&~((2ull<<20)-1));
    madvise(m,SIZE,huge?MADV_HUGEPAGE:MADV_NOHUGEPAGE);memset(m,0,SIZE);pthread_barrier_wait(&bar);
    fill(at,&s,1,1,1,0);{uint64_t x=0;double t=now();for(int i=0;i<N/4;i++)x=*(uint64_t*)(m+64ull*at[i]+x);sink=x;say(id,p,"dependent random load",(now()-t)/(N/4));}
    fill(at,&s,8,64,0,0);for(int i=0;i<N;i+=8)for(int j=7;j;j--){int k=rnd(&s)%(j+1);uint32_t x=at[i+j];at[i+j]=at[i+k];at[i+k]=x;}
    {uint64_t x=0;double t=now();for(int i=0;i<N/4;i++)x=*(uint64_t*)(m+64ull*at[i]+x);sink=x;say(id,p,"dependent load, 8 in each 4 KB",(now()-t)/(N/4));}
    fill(at,&s,1,1,1,0);say(id,p,"random line, prefetcht0 32 ahead",t0(m,at,64));
    fill(at,&s,1,1,1,0);say(id,p,"random line, prefetcht1 64 ahead",t0(m,at,160));
    int c[][4]={{2,2,1,0},{4,4,1,0},{8,8,1,0},{24,24,1,0},{4,64,0,0},{16,64,0,0},{64,512,0,1},{64,2048,0,1},{64,16384,0,1},{600,16384,0,1}};
    for(int k=0;k<10;k++)for(int h=0;h<2;h++){fill(at,&s,c[k][0],c[k][1],c[k][2],c[k][3]);
      if(c[k][2])sprintf(b,"runs of %d lines, t%d, a line",c[k][0],h);else sprintf(b,"%d lines in %d KB%s, t%d, a line",c[k][0],c[k][1]/16,c[k][3]?", sorted frame":"",h);
      say(id,p,b,h?t0(m,at,160):t0(m,at,64));}
    munmap(raw,SIZE+(2<<20));}
  return 0;}
int main(int c,char**v){threads=atoi(v[1]);pthread_barrier_init(&bar,0,threads);pthread_t t[64];for(long i=0;i<threads;i++)pthread_create(t+i,0,work,(void*)i);for(int i=0;i<threads;i++)pthread_join(t[i],0);}
