#define _GNU_SOURCE
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
#include <time.h>
#include <sys/socket.h>
double T(int c){struct timespec t;clock_gettime(c,&t);return t.tv_sec*1e3+t.tv_nsec/1e6;}
int s[32][2],M;double U,L[99999],W[32];_Atomic int n;
void*spin(void*p){double e=T(3)+*(double*)p;while(T(3)<e)for(volatile int i=0;i<3000;i++);}
void*lab(long i){double t;pthread_t h;while(read(s[i][0],&t,8)){double w=W[i]*(.6+.8*drand48());if(M)pthread_create(&h,0,spin,&w),pthread_join(h,0);else spin(&w);L[n++]=T(1)-t-w;}}
void*leaf(long i){for(double e=T(1)+i*5;;){e+=40;double t=e-T(1);if(t>0)usleep(t*1e3);t=T(1);for(int j=i;j<32;j+=8)write(s[j][1],&t,8);}}
void*tier(){for(;;){double w=U*.28/32*2.6;spin(&w);usleep(2600-w*1e3);}}
int main(int c,char**v){M=atoi(v[1]);U=atof(v[2]);pthread_t h;for(long i=0;i<32;i++)W[i]=U*.72/32*40*(.6+i*.8/31),socketpair(1,1,0,s[i]),pthread_create(&h,0,(void*)lab,(void*)i),pthread_create(&h,0,(void*)tier,0);
for(long i=0;i<8;i++)pthread_create(&h,0,(void*)leaf,(void*)i);sleep(1);n=0;sleep(3);double m=0,x=0;for(int i=0;i<n;i++)m+=L[i],x=L[i]>x?L[i]:x;printf("spawn %d cores %.1f wait %.1f max %.0f\n",M,T(2)/4e3,m/n,x);}
